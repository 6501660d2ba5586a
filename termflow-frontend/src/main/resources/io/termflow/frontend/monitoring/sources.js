// Renders the table of sources, with those that have an error first.

import {
  compareNames, createBadge, createRow, formatBytes, formatCount, getElement, setText, updateChildren,
} from './elements.js';

const TONES = {
  STOPPED: 'failed', FAILING: 'stale', DROPPING: 'stale', STARTING: 'recovering', SNAPSHOTTING: 'recovering', RUNNING: 'fresh',
};

export function renderSources({sources}) {
  const shown = sources.toSorted((left, right) => !left.lastError - !right.lastError || compareNames(left.name, right.name));
  getElement('sources').hidden = sources.length === 0;
  setText('source-range', formatCount(sources.length, 'source'));
  updateChildren(getElement('source-rows'), shown.map((source) => createRow(
      source.name, createBadge(TONES[source.state], source.state.toLowerCase()), String(source.tableCount),
      Number.isFinite(source.lagBytes) ? formatBytes(source.lagBytes) : '', source.lastError ?? '')));
}
