// Renders the hosts of a ClusterStatus, as tiles by domain and as a table.

import {
  createElement, createHostLink, createLegend, getLinkTarget, getSelection, renderContent,
} from './dom.js';
import {compareValues, formatBytes, formatPercent} from './format.js';
import {PagedTable} from './paged_table.js';

const MAX_NAMED_HOST_COUNT = 48;

const hasCondition = (...codes) => host => codes.some(code => host.codes.has(code));
// The first state that applies to a host colours its tile.
const HOST_STATES = [
  ['down', 'down', hasCondition('host_down')],
  ['unsafe', 'must not go down', hasCondition('maintenance_unsafe')],
  ['failed', 'store out of service', hasCondition('store_failed', 'store_unresponsive')],
  ['nearly-full', 'store nearly full', hasCondition('store_nearly_full', 'store_space_low')],
  ['offline', 'down as planned', host => !host.is_up && !host.codes.has('host_down')],
  ['safe', 'safe to reboot', host => host.is_up && host.is_safe_to_reboot],
  ['maintenance', 'maintenance granted', hasCondition('host_in_maintenance')],
  ['requested', 'maintenance requested',
   host => host.maintenance === 'MAINTENANCE_STATE_REQUESTED'],
  ['retiring', 'being removed', host => host.is_retiring],
  ['drained', 'drained', host => host.isDrained && !host.is_retiring],
  ['draining', 'draining', host => host.is_draining && !host.isDrained && !host.is_retiring],
].map(([name, label, applies]) => ({name, label, applies}));
const UP_STATE = {name: 'up', label: 'up'};
const UNKNOWN_STATE = {name: 'unknown', label: 'state unknown'};
const ALL_STATES = [...HOST_STATES, UP_STATE, UNKNOWN_STATE];

// A host that is down has no known capacity, and sorts first.
const getShare = field => host =>
  host.capacity_bytes > 0 ? host[field] / host.capacity_bytes : -Infinity;
const getUsedShare = getShare('live_bytes');
const getProvisionedShare = getShare('provisioned_bytes');
const describeStates = host => host.states.map(state => state.label).join(', ');

const hostTable = new PagedTable('host-table', [
  {heading: 'Name', sortKey: host => host.name, createCell: host => createHostLink(host.name)},
  {heading: 'Domain', sortKey: host => host.domain, createCell: host => host.domain},
  {
    heading: 'State', sortKey: host => ALL_STATES.indexOf(host.states[0]),
    createCell: host =>
      host.states.map(({name, label}) => [createElement(`span.badge.${name}`, {}, label), ' ']),
  },
  {heading: 'Used', sortKey: getUsedShare, createCell: host => formatPercent(getUsedShare(host))},
  {
    heading: 'Provisioned', sortKey: getProvisionedShare,
    createCell: host => formatPercent(getProvisionedShare(host)),
  },
], 2);

// Returns the hosts by name, each with the `codes` of its conditions and its `states`.
function classifyHosts(cluster, isOutdated) {
  const hosts = new Map(cluster.hosts.map(host => [host.name, {...host, codes: new Set()}]));
  for (const {host, code} of cluster.conditions) hosts.get(host)?.codes.add(code);
  for (const {host, is_complete} of cluster.drains) hosts.get(host).isDrained = is_complete;
  for (const host of hosts.values()) {
    const states = isOutdated ? [UNKNOWN_STATE] : HOST_STATES.filter(state => state.applies(host));
    host.states = states.length > 0 ? states : [UP_STATE];
  }
  return [...hosts.values()].sort((left, right) => compareValues(left.name, right.name));
}

function createTile(host, isNamed, isSelected) {
  const [state] = host.states;
  const description = state === UP_STATE ? `${formatBytes(host.live_bytes)} used` : state.label;
  return createElement(`a.host.${state.name}`, {
    href: getLinkTarget({host: isSelected ? '' : host.name}),
    title: `${host.name}: ${describeStates(host)}, used: ${formatPercent(getUsedShare(host))}`,
    style: `--fraction: ${Math.max(getUsedShare(host), 0).toFixed(2)}`,
    'aria-current': isSelected,
  }, isNamed && [createElement('b', {}, host.name), description]);
}

function renderTiles(hosts, selectedHost) {
  const domains = [...new Set(hosts.map(host => host.domain))].sort(compareValues);
  const hostsByDomain = new Map(domains.map(domain => [domain, []]));
  for (const host of hosts) hostsByDomain.get(host.domain).push(host);
  const isNamed = hosts.length <= MAX_NAMED_HOST_COUNT;
  const shownStates = ALL_STATES.filter(state => hosts.some(host => host.states[0] === state));
  renderContent('hosts',
    createElement(`div.domains.${isNamed ? 'named' : 'compact'}`, {},
      [...hostsByDomain].map(([domain, members]) =>
        createElement('div.domain', {}, createElement('h3', {}, domain), createElement('div', {},
          members.map(host => createTile(host, isNamed, host.name === selectedHost)))))),
    !isNamed && createLegend(Object.fromEntries(shownStates.map(({name, label}) => [name, label]))));
}

export function renderHosts(cluster, {isOutdated = false} = {}) {
  const hosts = classifyHosts(cluster, isOutdated);
  const selection = getSelection();
  renderTiles(hosts, selection.host);
  hostTable.renderItems(hosts, host => `${host.name} ${host.domain} ${describeStates(host)}`);
  renderContent('owner', createElement('option', {value: ''}, 'Any owner'),
                hosts.map(host => createElement('option', {}, host.name)));
  const ownerSelector = document.getElementById('owner');
  if (ownerSelector.value !== selection.owner) ownerSelector.value = selection.owner;
}
