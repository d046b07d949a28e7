// Renders the selected volume: its members, and a map of its chunks beside its latency.

import {
  createElement, createHostLink, createLegend, createNote, createTable, getLinkTarget,
  renderContent,
} from './dom.js';
import {formatBytes, formatEnum, formatLatency, formatPercent, sumValues} from './format.js';

function createHeading(name, ...details) {
  return createElement('div.spread', {},
    createElement('div.title', {}, createElement('h1', {}, name),
                  createElement('span.note', {}, details)),
    createElement('a', {href: getLinkTarget({volume: ''})}, 'Close'));
}

function createPane(title, figure, ...children) {
  return createElement('div', {},
    createElement('div.spread', {}, createElement('h2', {}, title), createElement('b', {}, figure)),
    children);
}

function createCell(allocatedCount, localCount) {
  if (allocatedCount === 0) return createElement('i.unwritten');
  if (localCount === 0) return createElement('i.remote');
  return createElement(localCount === allocatedCount ? 'i.local' : 'i.partial');
}

function createChunkPane(volume) {
  if (volume.locality === undefined) {
    return createPane('Chunks', 'unknown', createNote('Too few members answer.'));
  }
  const {host, bytes_per_cell, allocated_counts, local_counts} = volume.chunk_map;
  const allocatedCount = sumValues(allocated_counts);
  const localFraction = allocatedCount > 0 ? sumValues(local_counts) / allocatedCount
                                           : volume.locality;
  // Keeps the map about as high as the chart beside it.
  const columnCount = Math.max(16, Math.round(Math.sqrt(allocated_counts.length * 2.7)));
  return createPane(host ? `Chunks on ${host}` : 'Chunks',
    host && `${formatPercent(localFraction)} ${volume.parent ? 'of its own chunks ' : ''}local`,
    createElement('div.chunks', {style: `--column-count: ${columnCount}`},
                  allocated_counts.map((count, index) => createCell(count, local_counts[index]))),
    createLegend({
      local: 'local', partial: 'partly local', remote: 'on other hosts',
      unwritten: volume.parent ? 'inherited or unwritten' : 'unwritten',
      hidden: `one square is ${formatBytes(bytes_per_cell)}`,
    }));
}

function createMember(member) {
  const role = formatEnum(member.role, 'ROLE_');
  const bottleneck = formatEnum(member.copy_bottleneck, 'COPY_BOTTLENECK_');
  const storeLatencyNs = member.store_load?.write_latency?.recent_mean_ns;
  const details = [
    role,
    !member.is_reachable && 'unreachable',
    member.is_reachable && role !== 'spare' && member.completeness < 1 &&
        formatPercent(member.completeness),
    member.damaged_chunk_count > 0 && 'damaged',
    member.is_slow && 'slow',
    member.write_latency_ns && `writes ${formatLatency(member.write_latency_ns)}`,
    member.is_slow && storeLatencyNs && `store ${formatLatency(storeLatencyNs)}`,
    bottleneck !== 'none' && `limited by ${bottleneck} on ${member.copy_bottleneck_host}`,
  ];
  const state = member.is_slow ? 'warning' : role;
  return createElement(`span.member.${member.is_reachable ? state : 'down'}`, {},
                       createHostLink(member.host), ` ${details.filter(Boolean).join(', ')}`);
}

function createSnapshotTable(snapshots) {
  return createElement('div.list', {}, createTable(
    ['Snapshot', 'Created', 'Size', 'Retained', 'Clones', 'Attached to'],
    snapshots.map(snapshot => [
      `${snapshot.name}${snapshot.is_deleting ? ' (deleting)' : ''}`,
      new Date(snapshot.unix_time_us / 1000)
          .toLocaleString('en-GB', {dateStyle: 'medium', timeStyle: 'long'}),
      formatBytes(snapshot.size_bytes),
      snapshot.retained_bytes ? formatBytes(snapshot.retained_bytes) : 'unknown',
      String(snapshot.clone_count), snapshot.attached_hosts.join(', '),
    ])));
}

// `volume` is a VolumeStatus.
export function renderVolume(volume, chart) {
  const destination = volume.migration_destination;
  renderContent('volume',
    createHeading(volume.name, [
      `${volume.allocated_bytes ? formatBytes(volume.allocated_bytes) : 'an unknown part'} of ` +
          `${formatBytes(volume.size_bytes)} written`,
      volume.retained_bytes > 0 && `${formatBytes(volume.retained_bytes)} only in snapshots`,
      volume.parent && `clone of ${volume.parent}`,
      volume.owner ? `attached to ${volume.owner}` : 'detached',
      destination && `migrating to ${destination}`,
      volume.vm && `VM ${volume.vm.name}`,
      ...volume.labels,
      `epoch ${volume.epoch}`,
      `durable copies: ${volume.min_durable_copies ?? 'unknown'}`,
    ].filter(Boolean).join(' · ')),
    createElement('div.members', {}, volume.members.map(createMember)),
    volume.wait_reason !== '' && createNote(`Waiting: ${volume.wait_reason}`),
    createElement('div.panes', {}, createChunkPane(volume),
                  createPane('Latency', chart.describeLoad(), chart.createChart())),
    volume.snapshots.length > 0 && createSnapshotTable(volume.snapshots));
}

export function renderVolumeError(name, message) {
  renderContent('volume', createHeading(name), createNote(message));
}
