// Renders the table of sinks, with the unhealthy ones first.

import {
  compareNames, createBadge, createRow, formatBytes, formatCount, formatDuration, getElement, setText, updateChildren,
} from './elements.js';

const MAX_ROW_COUNT = 50;
const TONES = {STOPPED: 'failed', FAILING: 'stale', STARTING: 'recovering', RUNNING: 'fresh'};

export function renderSinks({sinks}) {
  const getRank = (sink) => Object.keys(TONES).indexOf(sink.state);
  const shown = sinks
      .toSorted((left, right) => getRank(left) - getRank(right) || compareNames(left.sinkName, right.sinkName))
      .slice(0, MAX_ROW_COUNT);
  getElement('sinks').hidden = sinks.length === 0;
  setText('sink-range', (shown.length < sinks.length ? `${shown.length} of ` : '') + formatCount(sinks.length, 'sink'));
  updateChildren(getElement('sink-rows'), shown.map((sink) => createRow(
      sink.sinkName, sink.viewName, createBadge(TONES[sink.state], sink.state.toLowerCase()),
      formatDuration(sink.lagMillis), formatBytes(sink.backlogBytes), sink.lastError ?? '')));
}
