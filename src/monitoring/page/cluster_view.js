// Renders a ClusterStatus: health, totals, hosts, drains and volumes at risk.

import {
  createBar, createElement, createHostLink, createLegend, createNote, createTable, createVolumeLink,
  getLinkTarget, getSelection, renderContent,
} from './dom.js';
import {
  formatBytes, formatCount, formatDuration, formatEnum, formatNumber, formatPercent, sumValues,
} from './format.js';

const MAX_NAMED_HOST_COUNT = 48;
const MAX_LISTED_REASON_COUNT = 3;
const HOST_STATE_LABELS = {
  up: 'up', draining: 'draining', maintenance: 'in maintenance', failed: 'store failed',
  down: 'down',
};

function getHostState(host) {
  if (host.maintenance === 'MAINTENANCE_STATE_GRANTED') return 'maintenance';
  if (!host.is_up) return 'down';
  if (host.failed_store_count > 0) return 'failed';
  return host.is_draining ? 'draining' : 'up';
}

function countHosts(cluster, state) {
  return cluster.hosts.filter(host => getHostState(host) === state).length;
}

function describeHealth(cluster) {
  const problems = [
    [cluster.critical_volume_count, 'volume', 'critical'],
    [cluster.degraded_volume_count, 'volume', 'with two copies'],
    [countHosts(cluster, 'down'), 'host', 'down'],
    [sumValues(cluster.hosts, host => host.failed_store_count), 'store', 'failed'],
    [countHosts(cluster, 'maintenance'), 'host', 'in maintenance'],
  ].filter(([count]) => count > 0);
  return problems.map(([count, noun, state]) => `${formatCount(count, noun)} ${state}`).join(', ')
      || 'Every volume has three online copies';
}

export function renderHealth(health, description) {
  const label = {ok: 'Healthy', degraded: 'Degraded', critical: 'Critical'}[health] ?? 'Unknown';
  document.title = `${label} · remora`;
  renderContent('health', createElement('span', {}, description),
                createElement(`span.badge.${health}`, {}, label));
}

function createTotal(label, value, detail) {
  return createElement('section', {}, createElement('h2', {}, label),
                       createElement('strong', {}, value), createNote(detail));
}

function renderSummary(cluster) {
  const {hosts, copies} = cluster;
  const liveBytes = sumValues(hosts, host => host.live_bytes);
  const capacityBytes = sumValues(hosts, host => host.capacity_bytes);
  const sumProgress = field => sumValues(copies, entry => entry.progress?.[field] ?? 0);
  const runningCount = sumValues(copies, entry => entry.running_count);
  const waitingCount = sumValues(copies, entry => entry.waiting_count);
  renderContent('summary',
    createTotal('Hosts up', `${hosts.filter(host => host.is_up).length} / ${hosts.length}`,
                `in ${formatCount(new Set(hosts.map(host => host.domain)).size, 'domain')}`),
    createTotal('Volumes', formatNumber(cluster.volume_count),
                `${formatNumber(cluster.attached_volume_count)} attached`),
    createTotal('Space used', formatBytes(liveBytes),
                `${formatPercent(liveBytes / capacityBytes || 0)} of ${formatBytes(capacityBytes)}`),
    createTotal('Copying', `${formatBytes(sumProgress('bytes_per_second'))}/s`,
                `${formatNumber(runningCount)} running, ${formatNumber(waitingCount)} waiting, ` +
                `${formatBytes(sumProgress('remaining_bytes'))} left`));
}

function createHostTile(host, isNamed, selectedHost) {
  const state = getHostState(host);
  const usedFraction = host.live_bytes / host.capacity_bytes || 0;
  const isSelected = host.name === selectedHost;
  const description = state === 'up' ? `${formatBytes(host.live_bytes)} used`
                                     : HOST_STATE_LABELS[state];
  return createElement(`a.host.${state}`, {
    href: getLinkTarget({host: isSelected ? '' : host.name}),
    title: `${host.name}: ${HOST_STATE_LABELS[state]}, ${formatPercent(usedFraction)} full`,
    style: `--fraction: ${usedFraction.toFixed(2)}`,
    'aria-current': isSelected,
  }, isNamed && [createElement('b', {}, host.name), description]);
}

function renderHosts(hosts) {
  const compareNames = new Intl.Collator('en', {numeric: true}).compare;
  const hostsByDomain = new Map();
  for (const host of [...hosts].sort((left, right) =>
    compareNames(left.domain, right.domain) || compareNames(left.name, right.name))) {
    if (!hostsByDomain.has(host.domain)) hostsByDomain.set(host.domain, []);
    hostsByDomain.get(host.domain).push(host);
  }
  const isNamed = hosts.length <= MAX_NAMED_HOST_COUNT;
  const selectedHost = getSelection().host;
  renderContent('hosts',
    createElement(`div.domains.${isNamed ? 'named' : 'compact'}`, {},
      [...hostsByDomain].map(([domain, members]) =>
        createElement('div.domain', {}, createElement('h3', {}, domain), createElement('div', {},
          members.map(host => createHostTile(host, isNamed, selectedHost)))))),
    !isNamed && createLegend(HOST_STATE_LABELS));
}

// The service does not know how much a drain started with, so a bar measures from the largest
// remainder that this page has seen.
let peakBytesByHost = new Map();

function describeDrain({is_complete, progress}) {
  if (is_complete) return 'drained';
  return [
    `${formatCount(progress.remaining_volume_count, 'volume')}, ` +
        `${formatBytes(progress.remaining_bytes)} left`,
    progress.bytes_per_second > 0 && `${formatBytes(progress.bytes_per_second)}/s`,
    progress.remaining_seconds > 0 && `about ${formatDuration(progress.remaining_seconds)}`,
  ].filter(Boolean).join(' · ');
}

function createDrain(drain) {
  const copiedFraction = 1 - drain.progress.remaining_bytes / peakBytesByHost.get(drain.host) || 0;
  const reasons = drain.stuck_volumes.slice(0, MAX_LISTED_REASON_COUNT);
  const omittedCount = drain.stuck_volume_count - reasons.length;
  return createElement('div.drain', {},
    createElement('div.spread', {}, createHostLink(drain.host),
                  createElement('span.note', {}, describeDrain(drain))),
    createBar(drain.is_complete ? 1 : copiedFraction),
    reasons.map(({volume, reason}) => createNote(createVolumeLink(volume), `: ${reason}`)),
    omittedCount > 0 && createNote(`and ${formatCount(omittedCount, 'other waiting volume')}`));
}

function renderDrains(drains) {
  peakBytesByHost = new Map(drains.map(({host, progress}) =>
    [host, Math.max(progress.remaining_bytes, peakBytesByHost.get(host) ?? 0)]));
  renderContent('drains', drains.map(createDrain),
                drains.length === 0 && createNote('No host is draining.'));
}

function renderRisks(cluster) {
  const rows = cluster.volumes_at_risk.map(volume => [
    createVolumeLink(volume.name),
    createElement(`span.badge.${volume.is_stalled || volume.online_copies < 2 ? 'critical'
                                                                              : 'degraded'}`,
                  {}, `${volume.online_copies} of 3`),
    volume.reason,
  ]);
  const omittedCount = cluster.critical_volume_count + cluster.degraded_volume_count - rows.length;
  renderContent('risks',
    rows.length > 0 ? createTable(['Volume', 'Copies', 'Reason'], rows) : createNote('None.'),
    omittedCount > 0 && createNote(`and ${formatCount(omittedCount, 'other volume')}`));
}

export function renderCluster(cluster) {
  renderHealth(formatEnum(cluster.health, 'HEALTH_'), describeHealth(cluster));
  renderSummary(cluster);
  renderHosts(cluster.hosts);
  renderDrains(cluster.drains);
  renderRisks(cluster);
}
