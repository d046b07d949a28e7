// Renders the volume search's results and the newest events.

import {
  createElement, createHostLink, createNote, createTable, createVolumeLink, getLinkTarget,
  renderContent,
} from './dom.js';
import {formatBytes, formatEnum} from './format.js';

export const MAX_VOLUME_ROW_COUNT = 10;
export const MAX_EVENT_ROW_COUNT = 8;

// Returns a note on what restricts a list, with a link that clears the selection `key`.
function createFilterNote(description, key) {
  return createNote(`${description}. `,
                    createElement('a', {href: getLinkTarget({[key]: ''})}, 'Show all'));
}

function createOwnerCell(volume) {
  if (!volume.owner) {
    return createElement('span.note', {}, formatEnum(volume.state, 'VOLUME_STATE_'));
  }
  const destination = volume.migration_destination;
  return [createHostLink(volume.owner), destination !== '' && [' → ', createHostLink(destination)]];
}

export function renderVolumes(volumes, host) {
  const rows = volumes.slice(0, MAX_VOLUME_ROW_COUNT).map(volume => [
    createVolumeLink(volume.name), formatBytes(volume.size_bytes), createOwnerCell(volume),
    volume.online_copies, volume.owner && (volume.is_local ? 'local' : 'remote'),
  ]);
  renderContent('volumes',
    host !== '' && createFilterNote(`Only those with a member on ${host}`, 'host'),
    rows.length > 0 ? createTable(['Name', 'Size', 'Owner', 'Copies', 'Data'], rows)
                    : createNote('No volume matches.'),
    volumes.length > rows.length && createNote('More match. Type a longer prefix to see them.'));
}

function createEvent(event) {
  const time = new Date(event.unix_time_us / 1000);
  const outcome = {OUTCOME_FAILED: `failed: ${event.error}`, OUTCOME_UNKNOWN: 'outcome unknown'};
  const hosts = [event.previous_host, event.host].filter(Boolean).join(' → ');
  return createElement('div.event', {},
    createElement('time.note', {title: time.toISOString()}, time.toLocaleTimeString('en-GB')),
    createElement('div', {},
      createElement('b', {}, event.action), ' ',
      event.volume !== '' && [createVolumeLink(event.volume), ' '], hosts,
      createNote([`by ${event.actor}`, event.detail, outcome[event.outcome]]
          .filter(Boolean).join(' · '))));
}

export function renderEvents(events, {volume, host}) {
  const filterKey = volume ? 'volume' : 'host';
  renderContent('events',
    (volume || host) !== '' && createFilterNote(`Only those of ${volume || host}`, filterKey),
    events.map(createEvent), events.length === 0 && createNote('None.'));
}
