// The table of views, with its filter and pages.

import {
  compareNames, createBadge, createElement, formatBytes, formatCount, formatDuration, formatTime, getElement,
  setText, updateChildren,
} from './elements.js';
import {formatLink, formatSelectionLink, getParameter} from './navigation.js';

const PAGE_SIZE = 25;
const MIN_DENSE_VIEW_COUNT = 600;
const VIEW_TONES = {SUSPENDED: 'failed', RESETTING: 'recovering', STARTING: 'recovering'};

export const getViewTone = (view) => VIEW_TONES[view.state] ?? (view.reason ? 'stale' : 'fresh');

export function listResetViews(overview, groups) {
  const names = new Set(groups.flatMap((group) => group.viewNames));
  return overview.views.filter((view) => names.has(view.name));
}

// Selects the views of one group of resets, or of all groups since a time.
function selectResetViews(overview) {
  const sinceMillis = Number(getParameter('since'));
  const cause = getParameter('cause');
  getElement('selection').hidden = !sinceMillis;
  if (!sinceMillis) return overview.views;
  const views = listResetViews(overview, overview.resets.filter((group) =>
    (cause ? group.cause === cause && group.startMillis === sinceMillis : group.startMillis >= sinceMillis)));
  updateChildren(getElement('selection'), [
    createElement('span', {}, `${formatCount(views.length, 'view')} reset since ${formatTime(sinceMillis)}`
        + `${cause && ` with: ${cause}`}. ${formatCount(overview.views.length - views.length, 'view')} did not. `),
    createElement('a', {href: formatSelectionLink({})}, 'Show all views'),
  ]);
  return views;
}

// The name of a node or host selects its views, and those that its death reset. Other text is a substring search.
function filterViews(overview, views) {
  const text = getParameter('filter').trim();
  const nodes = overview.nodes.filter((node) => node.role === 'WORKER' && (node.id === text || node.host === text));
  if (!nodes.length) {
    return views.filter((view) => [view.name, view.state, view.state === 'RUNNING' ? getViewTone(view) : '', view.reason]
        .join(' ').toLowerCase().includes(text.toLowerCase()));
  }
  const nodeIds = new Set(nodes.map((node) => node.id));
  const resetNames = new Set(nodes.flatMap((node) => node.resetViewNames));
  return views.filter((view) => resetNames.has(view.name) || view.workers.some((worker) => nodeIds.has(worker)));
}

// Unhealthy views come first. Healthy ones keep their order, although their staleness varies.
function compareViews(left, right) {
  const getRank = (view) => (view.reason ? view.stalenessMillis : -1);
  return getRank(right) - getRank(left) || compareNames(left.name, right.name);
}

function createViewRow(view) {
  const numbers = [view.term, view.epoch, formatBytes(view.stateBytes)];
  return createElement('tr', {class: `${view.linkId}` === getParameter('view') ? 'selected' : ''},
      createElement('td', {},
          createElement('a', {href: formatLink({view: view.linkId}), id: `view-${view.id}`}, view.name)),
      createElement('td', {}, createBadge(getViewTone(view), view.state)),
      createElement('td', {class: 'number'}, formatDuration(view.stalenessMillis)),
      ...numbers.map((number) => createElement('td', {class: 'number optional'}, number)),
      createElement('td', {class: 'reason'}, view.reason ?? ''));
}

function renderPageControls(pageNumber, pageCount) {
  for (const [id, target] of [['previous-page', pageNumber - 1], ['next-page', pageNumber + 1]]) {
    getElement(id).disabled = target < 1 || target > pageCount;
    getElement(id).value = formatLink({page: target > 1 ? target : ''});
  }
}

export function renderViews(overview) {
  const views = filterViews(overview, selectResetViews(overview));
  getElement('view-cells').classList.toggle('dense', views.length >= MIN_DENSE_VIEW_COUNT);
  updateChildren(getElement('view-cells'), views.map((view) => createElement('a',
      {class: getViewTone(view), href: formatLink({view: view.linkId}), title: view.name, tabindex: -1})));
  const pageCount = Math.ceil(views.length / PAGE_SIZE);
  const pageNumber = Math.max(1, Math.min(parseInt(getParameter('page'), 10) || 1, pageCount));
  const start = (pageNumber - 1) * PAGE_SIZE;
  const page = views.toSorted(compareViews).slice(start, start + PAGE_SIZE);
  updateChildren(getElement('view-rows'), page.map(createViewRow));
  setText('page-range', views.length
      ? `${start + 1} to ${start + page.length} of ${formatCount(views.length, 'view')}, stalest first`
      : overview.views.length ? 'No view matches' : 'No views');
  renderPageControls(pageNumber, pageCount);
  getElement('empty-cluster').hidden = overview.views.length > 0;
  setText('connect-command', `psql -h ${overview.sqlAddress.host} -p ${overview.sqlAddress.port} -U termflow termflow`);
}
