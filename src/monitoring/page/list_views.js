// Renders the lists that the placement service pages: volumes, volumes at risk and events.

import {
  createConditionBadge, createElement, createHostLink, createNote, createVolumeLink, getLinkTarget,
  renderContent,
} from './dom.js';
import {formatBytes, formatEnum} from './format.js';
import {PagedTable, createPager} from './paged_table.js';

// Returns a note on what restricts a list, with a link that clears the selection `key`.
export function createFilterNote(description, key) {
  return createNote(`${description}. `,
                    createElement('a', {href: getLinkTarget({[key]: ''})}, 'Show all'));
}

function createOwnerCell(volume) {
  if (!volume.owner) {
    return createElement('span.note', {}, formatEnum(volume.state, 'VOLUME_STATE_'));
  }
  const destination = volume.migration_destination;
  return [
    createHostLink(volume.owner),
    volume.condition?.code === 'volume_owner_down' &&
        [' ', createElement('span.badge.critical', {}, 'down')],
    destination !== '' && [' → ', createHostLink(destination)],
  ];
}

const NAME_COLUMN =
    {heading: 'Name', sortKey: 'KEY_NAME', createCell: volume => createVolumeLink(volume.name)};
const OWNER_COLUMN = {heading: 'Owner', sortKey: 'KEY_OWNER', createCell: createOwnerCell};
const COPIES_COLUMN =
    {heading: 'Copies', sortKey: 'KEY_COPIES', createCell: volume => `${volume.online_copies} of 3`};

export const volumeTable = new PagedTable('volumes', [
  NAME_COLUMN,
  {heading: 'Size', sortKey: 'KEY_SIZE', createCell: volume => formatBytes(volume.size_bytes)},
  OWNER_COLUMN,
  COPIES_COLUMN,
  {
    heading: 'Data', sortKey: 'KEY_LOCALITY',
    createCell: volume => volume.owner && (volume.is_local ? 'local' : 'remote'),
  },
]);

export const riskTable = new PagedTable('risks', [
  NAME_COLUMN,
  COPIES_COLUMN,
  OWNER_COLUMN,
  {heading: 'Condition', createCell: ({condition}) => condition && createConditionBadge(condition)},
  {heading: 'Reason', createCell: volume => volume.condition?.message},
], 1);

function createEvent(event) {
  const time = new Date(event.unix_time_us / 1000);
  const isToday = time.toDateString() === new Date().toDateString();
  const outcome = {OUTCOME_FAILED: `failed: ${event.error}`, OUTCOME_UNKNOWN: 'outcome unknown'};
  const hosts = [event.previous_host, event.host].filter(Boolean).join(' → ');
  return createElement('div.event', {},
    createElement('time.note', {title: time.toISOString()},
                  !isToday && [time.toLocaleDateString('en-GB', {dateStyle: 'medium'}),
                               createElement('br')],
                  time.toLocaleTimeString('en-GB')),
    createElement('div', {},
      createElement('b', {}, event.action), ' ',
      event.volume !== '' && [createVolumeLink(event.volume), ' '], hosts,
      createNote([`by ${event.actor}`, event.detail, outcome[event.outcome]]
          .filter(Boolean).join(' · '))));
}

export function renderEvents(events, {volume, host}, pageIndex, hasNextPage) {
  const filterKey = volume ? 'volume' : 'host';
  renderContent('events',
    (volume || host) !== '' && createFilterNote(`Only those of ${volume || host}`, filterKey),
    events.map(createEvent), events.length === 0 && createNote('None.'),
    createPager(`Page ${pageIndex + 1}, newest first`, pageIndex > 0, hasNextPage));
}
