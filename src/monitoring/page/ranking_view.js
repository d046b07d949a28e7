// Renders the selected host's attached volumes, by load or latency.

import {createElement, createNote, createTable, createVolumeLink, renderContent} from './dom.js';
import {formatBytes, formatCount, formatLatency, formatNumber} from './format.js';

function createOperationCells(operation = {}) {
  const {requests_per_second = 0, bytes_per_second = 0, mean_latency_ns} = operation;
  return [
    formatNumber(requests_per_second), formatBytes(Math.round(bytes_per_second)),
    mean_latency_ns ? formatLatency(mean_latency_ns) : '–',
  ];
}

function createRow(volume) {
  return [
    [createVolumeLink(volume.name),
     volume.is_stalled && [' ', createElement('span.badge.critical', {}, 'stalled')]],
    volume.vm_name, volume.labels.join(' '),
    ...createOperationCells(volume.read), ...createOperationCells(volume.write),
  ];
}

// `ranking` is a VolumeRanking.
export function renderRanking(host, ranking) {
  if (ranking.unmeasured_hosts.length > 0) {
    renderContent('ranking', createNote(`${host} does not answer.`));
    return;
  }
  const headings = [
    'Volume', 'VM', 'Labels', 'Reads/s', 'Bytes/s', 'Latency', 'Writes/s', 'Bytes/s', 'Latency',
  ];
  renderContent('ranking',
    ranking.volumes.length > 0 && createTable(headings, ranking.volumes.map(createRow)),
    createNote(`${ranking.volumes.length} of ${formatCount(ranking.volume_count, 'volume')} ` +
               `attached to ${host}.`));
}
