// A table with a search box, sortable columns and pages.

import {createElement, createNote, createTable, renderContent} from './dom.js';
import {compareValues, formatNumber} from './format.js';

export const PAGE_SIZE = 10;

// The buttons have the attribute `data-step`, which is -1 or 1.
export function createPager(label, hasPrevious, hasNext) {
  const createButton = (text, step, isEnabled) =>
    createElement('button', {'data-step': step, ...!isEnabled && {disabled: ''}}, text);
  return (hasPrevious || hasNext) && createElement('div.pager', {},
    createElement('span.note', {}, label),
    createButton('Previous', -1, hasPrevious), createButton('Next', 1, hasNext));
}

export class PagedTable {
  #id;
  #columns;
  #searchBox;
  #sortIndex;
  #isDescending = false;
  #offset = 0;
  onChange = () => {};  // Runs when getQuery() has a new result.

  // Renders into the element `id`, and uses the search box of its section. Each column has a
  // `heading`, createCell(item), and a `sortKey` unless it cannot be sorted.
  constructor(id, columns, sortIndex = 0) {
    this.#id = id;
    this.#columns = columns;
    this.#sortIndex = sortIndex;
    const element = document.getElementById(id);
    this.#searchBox = element.closest('section').querySelector('input');
    this.#searchBox.addEventListener('input', () => this.#moveTo(0));
    element.addEventListener('click', ({target}) => this.#handleClick(target.dataset));
  }

  // For a change of a filter that the table does not know.
  returnToFirstPage() {
    this.#offset = 0;
  }

  getQuery() {
    return {
      substring: this.#searchBox.value.trim(),
      sortKey: this.#columns[this.#sortIndex].sortKey,
      isDescending: this.#isDescending,
      offset: this.#offset,
    };
  }

  // `items` is the page that getQuery() selects from `matchCount` items.
  renderPage(items, matchCount, note) {
    if (this.#offset > 0 && this.#offset >= matchCount) {
      this.#moveTo(Math.max(Math.ceil(matchCount / PAGE_SIZE) - 1, 0) * PAGE_SIZE);
      return;
    }
    const end = this.#offset + items.length;
    const rows = items.map(item => this.#columns.map(column => column.createCell(item)));
    renderContent(this.#id, note,
      rows.length > 0 ? createTable(this.#columns.map(this.#createHeading, this), rows)
                      : createNote(this.getQuery().substring ? 'Nothing matches.' : 'None.'),
      createPager(
        `${formatNumber(this.#offset + 1)}–${formatNumber(end)} of ${formatNumber(matchCount)}`,
        this.#offset > 0, end < matchCount));
  }

  // For a list that the page has in full. Each `sortKey` is a function of an item, as is `getText`,
  // whose result is searched.
  renderItems(items, getText) {
    this.onChange = () => this.renderItems(items, getText);
    const {substring, sortKey, isDescending, offset} = this.getQuery();
    const pattern = substring.toLowerCase();
    const matches = items.filter(item => getText(item).toLowerCase().includes(pattern))
        .sort((left, right) => compareValues(sortKey(left), sortKey(right)));
    if (isDescending) matches.reverse();
    this.renderPage(matches.slice(offset, offset + PAGE_SIZE), matches.length);
  }

  #createHeading({heading, sortKey}, index) {
    if (!sortKey) return heading;
    const arrow = index === this.#sortIndex && (this.#isDescending ? ' ↓' : ' ↑');
    return createElement('button', {'data-column': index}, heading, arrow);
  }

  #handleClick({step, column}) {
    if (step) this.#moveTo(Math.max(this.#offset + step * PAGE_SIZE, 0));
    if (!column) return;
    this.#isDescending = Number(column) === this.#sortIndex && !this.#isDescending;
    this.#sortIndex = Number(column);
    this.#moveTo(0);
  }

  #moveTo(offset) {
    this.#offset = offset;
    this.onChange();
  }
}
