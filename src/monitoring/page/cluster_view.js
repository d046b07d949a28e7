// Renders a ClusterStatus: health, totals, conditions, hosts and drains.

import {
  createBar, createConditionBadge, createElement, createHostLink, createNote, createVolumeLink,
  renderContent,
} from './dom.js';
import {
  formatBytes, formatCount, formatDuration, formatEnum, formatNumber, formatPercent, sumValues,
} from './format.js';
import {renderHosts} from './host_views.js';
import {PagedTable} from './paged_table.js';

const MAX_LISTED_REASON_COUNT = 2;
const MAX_UNFINISHED_FRACTION = 0.95;
const SEVERITIES = ['SEVERITY_CRITICAL', 'SEVERITY_WARNING', 'SEVERITY_INFO'];

function describeHealth(cluster) {
  return cluster.condition_counts.filter(({count}) => count > 0)
      .map(({code, count}) => `${code.replaceAll('_', ' ')}: ${formatNumber(count)}`).join(' · ')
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
  const usage = `${formatPercent(liveBytes / capacityBytes)} of ${formatBytes(capacityBytes)}`;
  const sumProgress = field => sumValues(copies, entry => entry.progress?.[field] ?? 0);
  const runningCount = sumValues(copies, entry => entry.running_count);
  const waitingCount = sumValues(copies, entry => entry.waiting_count);
  renderContent('summary',
    createTotal('Hosts up', `${hosts.filter(host => host.is_up).length} / ${hosts.length}`,
                `in ${formatCount(new Set(hosts.map(host => host.domain)).size, 'domain')}`),
    createTotal('Volumes', formatNumber(cluster.volume_count),
                `${formatNumber(cluster.attached_volume_count)} attached`),
    createTotal('Space used', capacityBytes > 0 ? formatBytes(liveBytes) : 'unknown',
                (capacityBytes > 0 ? `${usage}, ` : '') +
                `${formatBytes(sumValues(hosts, host => host.provisioned_bytes))} provisioned`),
    createTotal('Copying', `${formatBytes(sumProgress('bytes_per_second'))}/s`,
                `${formatNumber(runningCount)} running, ${formatNumber(waitingCount)} waiting, ` +
                `${formatBytes(sumProgress('remaining_bytes'))} left`));
}

const conditionTable = new PagedTable('conditions', [
  {
    heading: 'Condition', createCell: createConditionBadge,
    sortKey: ({severity, code, host}) => `${SEVERITIES.indexOf(severity)} ${code} ${host}`,
  },
  {
    heading: 'Subject', sortKey: condition => condition.host,
    createCell: ({host, store}) => host ? [createHostLink(host), ` ${store}`] : 'cluster',
  },
  {heading: 'Message', createCell: condition => condition.message},
]);

// Those of volumes are a sample, so the list of volumes at risk shows them instead.
function renderConditions(conditions) {
  const items = conditions.filter(condition => !condition.volume);
  document.getElementById('conditions').parentElement.hidden = items.length === 0;
  conditionTable.renderItems(items, ({code, host, store, message}) =>
    `${code.replaceAll('_', ' ')} ${code} ${host} ${store} ${message}`);
}

// The service does not know how much a drain started with, so a bar measures from the largest
// remainder that this page has seen.
let peakByHost = new Map();

function createDrainProgress(
    {host, is_complete, is_outdated, progress, stuck_volumes, stuck_volume_count}) {
  if (is_outdated) return 'state unknown';
  // Empty volumes and guests remain after the last byte.
  const peak = peakByHost.get(host);
  const copiedFraction = 1 - Math.max(progress.remaining_bytes / peak.bytes || 0,
                                      progress.remaining_volume_count / peak.volumeCount || 0);
  const reasons = stuck_volumes.slice(0, MAX_LISTED_REASON_COUNT);
  const omittedCount = stuck_volume_count - reasons.length;
  return [
    is_complete ? 'drained' : `${formatCount(progress.remaining_volume_count, 'volume')}, ` +
                              `${formatBytes(progress.remaining_bytes)}`,
    progress.bytes_per_second > 0 && ` · ${formatBytes(progress.bytes_per_second)}/s`,
    createBar(is_complete ? 1 : Math.min(copiedFraction, MAX_UNFINISHED_FRACTION)),
    reasons.map(({volume, reason}) => createNote(createVolumeLink(volume), `: ${reason}`)),
    omittedCount > 0 && createNote(`and ${formatCount(omittedCount, 'other waiting volume')}`),
  ];
}

const drainTable = new PagedTable('drains', [
  {heading: 'Host', sortKey: drain => drain.host, createCell: drain => createHostLink(drain.host)},
  {
    heading: 'Remaining', sortKey: drain => Number(drain.progress.remaining_bytes),
    createCell: createDrainProgress,
  },
  {
    heading: 'Estimate', sortKey: drain => Number(drain.progress.remaining_seconds ?? -1),
    createCell: ({progress}) =>
      progress.remaining_seconds > 0 ? formatDuration(progress.remaining_seconds) : '–',
  },
]);

function renderDrains(drains) {
  peakByHost = new Map(drains.map(({host, progress}) => [host, {
    bytes: Math.max(progress.remaining_bytes, peakByHost.get(host)?.bytes ?? 0),
    volumeCount: Math.max(progress.remaining_volume_count, peakByHost.get(host)?.volumeCount ?? 0),
  }]));
  drainTable.renderItems(drains, drain => drain.host);
}

let lastCluster;

// Outdated data must not tell an operator to reboot a host.
export function withdrawRebootAdvice() {
  if (!lastCluster) return;
  renderHosts(lastCluster, {isOutdated: true});
  renderDrains(lastCluster.drains.map(drain => ({...drain, is_outdated: true})));
}

export function renderCluster(cluster) {
  lastCluster = cluster;
  renderHealth(formatEnum(cluster.health, 'HEALTH_'), describeHealth(cluster));
  renderSummary(cluster);
  renderConditions(cluster.conditions);
  renderHosts(cluster);
  renderDrains(cluster.drains);
}
