// Polls the placement service and renders the answers. The amount of data for each refresh depends
// on the number of hosts, but not on that of volumes.

import {renderCluster, renderHealth, withdrawRebootAdvice} from './cluster_view.js';
import {createNote, getLinkTarget, getSelection, renderContent} from './dom.js';
import {formatDuration} from './format.js';
import {LatencyChart} from './latency_chart.js';
import {createFilterNote, renderEvents, riskTable, volumeTable} from './list_views.js';
import {PAGE_SIZE} from './paged_table.js';
import {renderRanking} from './ranking_view.js';
import {renderVolume, renderVolumeError} from './volume_view.js';

const FAST_POLL_INTERVAL_MS = 1000;
const SLOW_POLL_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 10_000;

class ApiError extends Error {}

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
      }).catch(error => {
        throw new Error(error.name === 'TimeoutError'
            ? `${location.host} has not answered for ${REQUEST_TIMEOUT_MS / 1000} s.`
            : `The browser cannot connect to ${location.host}.`);
      });
      if (!response.ok) throw new ApiError(await response.text());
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
  withdrawRebootAdvice();
  banner.textContent = `The data below is out of date. ${error.message}`;
  renderHealth('unknown', error instanceof ApiError ? 'The placement service reports an error'
                                                    : 'The placement service does not answer');
}

let oldestReportTimeMs;

function renderDataAge() {
  if (oldestReportTimeMs === undefined) return;
  const ageSeconds = Math.ceil((Date.now() - oldestReportTimeMs) / 1000);
  renderContent('age', `Data is ${formatDuration(ageSeconds)} old`);
}

async function refreshCluster(callApi) {
  const requestTimeMs = Date.now();
  const cluster = await callApi('status');
  oldestReportTimeMs = requestTimeMs - cluster.report_age_ms;
  renderCluster(cluster);
  renderDataAge();
  showConnectionError(undefined);
}

async function refreshVolumeTable(callApi, table, filters, note) {
  const {substring, sortKey, isDescending, offset} = table.getQuery();
  const page = await callApi('volumes', {
    ...filters, search_text: substring, limit: PAGE_SIZE,
    order: {key: sortKey, is_descending: isDescending, offset},
  });
  table.renderPage(page.volumes, page.match_count, note);
}

let volumeFilter;

function refreshVolumes(callApi) {
  const {host, owner} = getSelection();
  if (volumeFilter !== `${host} ${owner}`) volumeTable.returnToFirstPage();
  volumeFilter = `${host} ${owner}`;
  return refreshVolumeTable(callApi, volumeTable, {related_host: host, owner},
    host !== '' && createFilterNote(`Only those with a member or their guest on ${host}`, 'host'));
}

function refreshRisks(callApi) {
  return refreshVolumeTable(callApi, riskTable, {is_at_risk: true});
}

const rankingKeySelector = document.getElementById('ranking-key');
let rankedHost = '';

async function refreshRanking(callApi) {
  const {host} = getSelection();
  rankingKeySelector.closest('section').hidden = !host;
  if (host !== rankedHost) renderContent('ranking', createNote('Measuring…'));
  rankedHost = host;
  if (!host) return;
  renderRanking(host, await callApi('top', {host, key: rankingKeySelector.value, limit: PAGE_SIZE}));
}

// The tokens of the pages up to the one that is shown, and then that of the next.
let eventPages = {index: 0, tokens: ['']};

async function refreshEvents(callApi) {
  const selection = getSelection();
  const {index, tokens} = eventPages;
  const request = selection.volume ? {volume: selection.volume} : {host: selection.host};
  request.page_token = tokens[index];
  const events = [];
  do {
    const page = await callApi('events', {...request, limit: PAGE_SIZE - events.length});
    events.push(...page.events);
    request.page_token = page.next_page_token;
  } while (request.page_token && events.length < PAGE_SIZE);
  tokens[index + 1] = request.page_token;
  renderEvents(events, selection, index, request.page_token !== '');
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
  if (volume.wait_reason.includes(`host ${volume.owner}, is down`)) chart.clearCurrentSample();
  renderVolume(volume, chart);
  // An owner that is down or has just changed leaves a gap in the chart.
  const activity = volume.owner &&
      await callApi('activity', {host: volume.owner, volume: name}).catch(() => {});
  if (chart !== selected.chart) return;
  if (activity) chart.addReading(volume.owner, activity);
  else chart.clearCurrentSample();
  renderVolume(volume, chart);
}

const showErrorIn = id => error => renderContent(id, createNote(error.message));
volumeTable.onChange = startPolling(SLOW_POLL_INTERVAL_MS, refreshVolumes, showErrorIn('volumes'));
riskTable.onChange = startPolling(SLOW_POLL_INTERVAL_MS, refreshRisks, showErrorIn('risks'));
const pollEvents = startPolling(SLOW_POLL_INTERVAL_MS, refreshEvents, showErrorIn('events'));
const pollRanking = startPolling(FAST_POLL_INTERVAL_MS, refreshRanking, showErrorIn('ranking'));
rankingKeySelector.addEventListener('change', pollRanking);
const polls = [
  pollRanking,
  volumeTable.onChange,
  riskTable.onChange,
  pollEvents,
  startPolling(FAST_POLL_INTERVAL_MS, refreshCluster, showConnectionError),
  startPolling(FAST_POLL_INTERVAL_MS, refreshSelectedVolume,
               error => renderVolumeError(selected.name, error.message)),
];
setInterval(renderDataAge, FAST_POLL_INTERVAL_MS);
document.getElementById('owner').addEventListener('change', ({target}) => {
  location.hash = getLinkTarget({owner: target.value});
});
document.getElementById('events').addEventListener('click', ({target}) => {
  const index = eventPages.index + Number(target.dataset.step);
  if (!(index in eventPages.tokens)) return;
  eventPages.index = index;
  pollEvents();
});
addEventListener('hashchange', () => {
  eventPages = {index: 0, tokens: ['']};
});
// A hidden page does not poll, so its title must not keep the last health.
addEventListener('visibilitychange', () => {
  if (document.hidden) document.title = 'remora';
});
for (const eventName of ['hashchange', 'visibilitychange']) {
  addEventListener(eventName, () => polls.forEach(poll => poll()));
}
