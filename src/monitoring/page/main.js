// Polls the placement service and renders the answers. The amount of data for each refresh depends
// on the number of hosts, but not on that of volumes.

import {renderCluster, renderHealth} from './cluster_view.js';
import {createNote, getSelection, renderContent} from './dom.js';
import {LatencyChart} from './latency_chart.js';
import {
  MAX_EVENT_ROW_COUNT, MAX_VOLUME_ROW_COUNT, renderEvents, renderVolumes,
} from './list_views.js';
import {renderVolume, renderVolumeError} from './volume_view.js';

const FAST_POLL_INTERVAL_MS = 1000;
const SLOW_POLL_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 10_000;

// Calls refresh(callApi) repeatedly while the page is visible. Returns a function that abandons the
// current refresh and starts another, so that an outdated answer is never rendered.
function startPolling(intervalMs, refresh, handleError) {
  let controller;
  let timer;
  async function poll() {
    controller?.abort();
    clearTimeout(timer);
    controller = new AbortController();
    const {signal} = controller;
    const callApi = async (name, request = {}) => {
      const query = new URLSearchParams({request: JSON.stringify(request)});
      const response = await fetch(`api/${name}?${query}`, {
        signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
      });
      if (!response.ok) throw new Error(await response.text());
      return response.json();
    };
    try {
      if (!document.hidden) await refresh(callApi);
    } catch (error) {
      if (!signal.aborted) handleError(error);
    }
    if (!signal.aborted) timer = setTimeout(poll, intervalMs);
  }
  poll();
  return poll;
}

function showConnectionError(error) {
  const banner = document.getElementById('error');
  banner.hidden = !error;
  if (!error) return;
  banner.textContent = `The data below is out of date. ${error.message}`;
  renderHealth('unknown', 'The placement service does not answer');
}

async function refreshCluster(callApi) {
  renderCluster(await callApi('status'));
  showConnectionError(undefined);
}

async function refreshVolumes(callApi) {
  const {host} = getSelection();
  const request = {name_prefix: document.getElementById('search').value.trim(), member_host: host};
  const volumes = [];
  do {
    const page = await callApi('volumes', {...request, limit: MAX_VOLUME_ROW_COUNT + 1});
    volumes.push(...page.volumes);
    request.start_after = page.next_start_after;
  } while (request.start_after && volumes.length <= MAX_VOLUME_ROW_COUNT);
  renderVolumes(volumes, host);
}

async function refreshEvents(callApi) {
  const selection = getSelection();
  const request = selection.volume ? {volume: selection.volume} : {host: selection.host};
  const events = [];
  do {
    const page = await callApi('events', {...request, limit: MAX_EVENT_ROW_COUNT - events.length});
    events.push(...page.events);
    request.page_token = page.next_page_token;
  } while (request.page_token && events.length < MAX_EVENT_ROW_COUNT);
  renderEvents(events, selection);
}

let selected = {name: '', chart: undefined};

async function refreshSelectedVolume(callApi) {
  const name = getSelection().volume;
  document.getElementById('volume').hidden = !name;
  if (name !== selected.name) {
    selected = {name, chart: new LatencyChart()};
    renderVolumeError(name, 'Loading…');
    if (name) scrollTo(0, 0);
  }
  if (!name) return;
  const {chart} = selected;
  const volume = await callApi('volume', {name});
  renderVolume(volume, chart);
  if (!volume.owner) return;
  // An owner that is down or has just changed leaves a gap in the chart.
  const activity = await callApi('activity', {host: volume.owner, volume: name}).catch(() => {});
  if (!activity || chart !== selected.chart) return;
  chart.addReading(volume.owner, activity);
  renderVolume(volume, chart);
}

const showErrorIn = id => error => renderContent(id, createNote(error.message));
const pollVolumes = startPolling(SLOW_POLL_INTERVAL_MS, refreshVolumes, showErrorIn('volumes'));
const polls = [
  pollVolumes,
  startPolling(FAST_POLL_INTERVAL_MS, refreshCluster, showConnectionError),
  startPolling(SLOW_POLL_INTERVAL_MS, refreshEvents, showErrorIn('events')),
  startPolling(FAST_POLL_INTERVAL_MS, refreshSelectedVolume,
               error => renderVolumeError(selected.name, error.message)),
];
document.getElementById('search').addEventListener('input', pollVolumes);
for (const eventName of ['hashchange', 'visibilitychange']) {
  addEventListener(eventName, () => polls.forEach(poll => poll()));
}
