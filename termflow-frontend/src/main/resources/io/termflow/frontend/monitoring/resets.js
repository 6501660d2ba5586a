// The banner about the latest series of resets, and the timeline of all.

import {createElement, formatCount, formatDuration, formatTime, getElement, setText, updateChildren} from './elements.js';
import {formatSelectionLink} from './navigation.js';
import {listResetViews} from './views.js';

const MIN_TIMELINE_MILLIS = 60_000;

function createViewsLink(overview, views, selection) {
  return createElement('span', {},
      createElement('a', {href: formatSelectionLink(selection), id: `resets-${new URLSearchParams(selection)}`},
          `List ${formatCount(views.length, 'view')}`),
      `; ${(overview.views.length - views.length).toLocaleString('en')} untouched.`);
}

export function renderIncident(overview) {
  const {incident} = overview;
  const banner = getElement('incident');
  banner.hidden = !incident;
  if (!incident) return;
  const {first} = incident;
  const views = listResetViews(overview, overview.resets.filter((group) => group.startMillis >= first.startMillis));
  const problems = [[incident.inProgressCount, 'still in progress'], [incident.suspendedCount, 'now suspended']]
      .filter(([count]) => count).map(([count, label]) => `${count.toLocaleString('en')} ${label}`).join(', ');
  const outcome = problems || `all ended within ${formatDuration(incident.endMillis - first.startMillis)}`;
  banner.className = `banner ${problems ? 'failed' : ''}`;
  updateChildren(banner, [
    createElement('span', {}, `The latest resets began at ${formatTime(first.startMillis)} with: `),
    createElement('strong', {}, first.cause),
    createElement('span', {}, `. ${formatCount(incident.resetCount, 'reset')} of `
        + `${formatCount(incident.viewCount, 'view')}, ${outcome}. `),
    createViewsLink(overview, views, {since: first.startMillis}),
  ]);
}

export function renderTimeline(overview) {
  const {resets, timeMillis} = overview;
  const spanMillis = Math.max(MIN_TIMELINE_MILLIS, ...resets.map((group) => timeMillis - group.startMillis));
  setText('timeline-range', resets.length ? `the last ${formatDuration(spanMillis)}, by cause` : 'none');
  updateChildren(getElement('timeline'), resets.map((group) => {
    const views = listResetViews(overview, [group]);
    const durationMillis = group.endMillis - group.startMillis;
    const problem = [
      [group.inProgressCount, 'in progress'], [group.suspendedCount, 'now suspended'],
      [group.supersededCount, 'superseded by a later reset'],
    ].filter(([count]) => count).map(([count, label]) => `, ${count} ${label}`).join('');
    const bar = createElement('div', {class: problem ? 'failed' : 'recovering'});
    bar.style.left = `${Math.min(99, 100 - 100 * (timeMillis - group.startMillis) / spanMillis)}%`;
    bar.style.width = `${100 * durationMillis / spanMillis}%`;
    return createElement('div', {},
        createElement('div', {}, `${formatTime(group.startMillis)} `, createElement('strong', {}, group.cause)),
        createElement('div', {class: 'track'}, bar),
        createElement('div', {class: 'muted'},
            `${formatCount(group.resetCount, 'reset')} in ${formatDuration(durationMillis)}${problem}. `,
            createViewsLink(overview, views, {since: group.startMillis, cause: group.cause})));
  }));
}
