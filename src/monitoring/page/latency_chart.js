// One volume's latency over the last minutes, from successive readings of its owner's histograms.

import {createElement, createLegend} from './dom.js';
import {formatLatency, formatNumber, sumValues} from './format.js';

const WINDOW_MS = 60_000;
const MAX_SAMPLE_AGE_MS = 2000;
const PLOT = {left: 52, right: 556, top: 16, bottom: 196};
const SERIES = [
  {name: 'read-p99', label: 'read p99', operation: 'read', quantile: 0.99},
  {name: 'write-p50', label: 'write p50', operation: 'write', quantile: 0.5},
  {name: 'write-p99', label: 'write p99', operation: 'write', quantile: 0.99},
];

// Interpolates within a bucket, as Prometheus does. Returns undefined if no request has completed.
function computeQuantile(current, previous, quantile) {
  const counts = current.counts.map((count, index) => count - (previous?.counts[index] ?? 0));
  const bounds = current.upper_bounds_ns.map(Number);
  let rank = quantile * sumValues(counts);
  if (rank <= 0) return undefined;
  for (const [index, bound] of bounds.entries()) {
    const lowerBound = bounds[index - 1] ?? 0;
    if (rank <= counts[index]) return lowerBound + (bound - lowerBound) * rank / counts[index];
    rank -= counts[index];
  }
  return bounds.at(-1);
}

export class LatencyChart {
  #samples = [];
  #previous = undefined;
  #currentSample = undefined;  // From the last attempt to read, if that gave one.

  // `activity` is an AttachmentStatistics from `host`.
  addReading(host, activity) {
    const reading = {host, id: activity.attachment_id, guest: activity.guest, timeMs: Date.now()};
    const previous = this.#previous;
    this.#previous = reading;
    this.clearCurrentSample();
    if (!previous) return;
    // A new attachment counts from zero, so its first sample includes the migration's pause.
    const baseline = previous.id === reading.id ? previous.guest : undefined;
    const countRequests = operation =>
      reading.guest[operation].request_count - (baseline?.[operation].request_count ?? 0);
    const requestCount = countRequests('read') + countRequests('write');
    if (requestCount < 0) return;  // The daemon has restarted.
    this.#samples = this.#samples.filter(sample => sample.timeMs > reading.timeMs - WINDOW_MS);
    this.#samples.push({
      timeMs: reading.timeMs,
      newHost: previous.host === host ? '' : host,
      requestsPerSecond: requestCount * 1000 / (reading.timeMs - previous.timeMs),
      latenciesNs: SERIES.map(({operation, quantile}) =>
        computeQuantile(reading.guest[operation].latency, baseline?.[operation].latency, quantile)),
    });
    this.#currentSample = this.#samples.at(-1);
  }

  clearCurrentSample() {
    this.#currentSample = undefined;
  }

  // The request for the next reading waits for seconds if the owner is silent.
  #getCurrentSample() {
    const sample = this.#currentSample;
    return sample && Date.now() - sample.timeMs <= MAX_SAMPLE_AGE_MS ? sample : undefined;
  }

  describeLoad() {
    const sample = this.#getCurrentSample();
    return sample ? `${formatNumber(sample.requestsPerSecond)} requests/s` : '';
  }

  createChart() {
    const exponents = this.#samples.flatMap(sample => sample.latenciesNs).filter(Boolean)
        .map(Math.log10);
    const minExponent = Math.floor(Math.min(5, ...exponents));
    const maxExponent = Math.ceil(Math.max(7, ...exponents));
    const nowMs = Date.now();
    const getX = timeMs => PLOT.right - (nowMs - timeMs) / WINDOW_MS * (PLOT.right - PLOT.left);
    const getY = exponent => PLOT.bottom -
        (exponent - minExponent) / (maxExponent - minExponent) * (PLOT.bottom - PLOT.top);
    const samples = this.#samples.filter(sample => getX(sample.timeMs) >= PLOT.left);
    const gridExponents =
        Array.from({length: maxExponent - minExponent + 1}, (_, index) => minExponent + index);
    return [
      createElement('svg.chart', {viewBox: '0 0 560 218', role: 'img', 'aria-label': 'Latency'},
        gridExponents.map(exponent => createGridLine(getY(exponent), 10 ** exponent)),
        createLabel(PLOT.left, PLOT.bottom + 17, 'start', `${WINDOW_MS / 1000} s ago`),
        createLabel(PLOT.right, PLOT.bottom + 17, 'end', 'now'),
        samples.filter(sample => sample.newHost)
            .map(sample => createMoveMarker(getX(sample.timeMs), sample.newHost)),
        SERIES.map(({name}, index) => createLine(name, samples.map(({timeMs, latenciesNs}) =>
          latenciesNs[index] && [getX(timeMs), getY(Math.log10(latenciesNs[index]))])))),
      createLegend(Object.fromEntries(SERIES.map(({name, label}, index) => {
        const latencyNs = this.#getCurrentSample()?.latenciesNs[index];
        return [name, latencyNs ? `${label} ${formatLatency(latencyNs)}` : label];
      }))),
    ];
  }
}

function createLabel(x, y, anchor, text) {
  return createElement('text', {x, y, 'text-anchor': anchor}, text);
}

function createGridLine(y, latencyNs) {
  return [createElement('line', {x1: PLOT.left, x2: PLOT.right, y1: y, y2: y}),
          createLabel(PLOT.left - 8, y + 4, 'end', formatLatency(latencyNs))];
}

function createMoveMarker(x, host) {
  return [createElement('line.marker', {x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom}),
          createLabel(x, PLOT.top - 6, 'end', `moved to ${host}`)];
}

// An undefined point interrupts the line. "h0" draws a point that has no neighbour.
function createLine(name, points) {
  const commands = points.map((point, index) =>
    point ? `${points[index - 1] ? 'L' : 'M'}${point.map(value => value.toFixed(1))}h0` : '');
  return createElement(`path.${name}`, {d: commands.join('')});
}
