// The table of views, with its filter and pages.

import {
  compareNames, createBadge, createElement, formatBytes, formatCount, formatDuration, formatTime, getElement,
  setText, updateChildren,
} from './elements.js';
import {findSelectedView, formatLink, formatSelectionLink, getParameter} from './navigation.js';

const PAGE_SIZE = 25;
const MIN_DENSE_VIEW_COUNT = 600;
const VIEW_TONES = {SUSPENDED: 'failed', RESETTING: 'recovering', STARTING: 'recovering'};

// By the parameter "sort". Views with equal keys are ordered by name.
const ORDERS = new Map([
  // Healthy views keep their order, although their staleness varies.
  ['', {description: 'unhealthy ones first, then by name', getKey: (view) => (view.reason ? view.stalenessMillis : -1)}],
  ['staleness', {description: 'stalest first', getKey: (view) => view.stalenessMillis}],
  ['cores', {description: 'busiest first', getKey: (view) => view.busyCores}],
  ['size', {description: 'largest first', getKey: (view) => view.stateBytes}],
]);
const COLUMNS = [
  {title: 'View', sort: ''},
  {title: 'State'},
  {title: 'Staleness', style: 'number', sort: 'staleness'},
  {title: 'Term', style: 'number optional'},
  {title: 'Cores', style: 'number optional', sort: 'cores'},
  {title: 'State size', style: 'number optional', sort: 'size'},
  {title: 'Why it is stale', style: 'optional'},
];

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

export const describeSkippedRows = (view) =>
  (view.failedRowCount && view.state !== 'SUSPENDED' ? `skips ${formatCount(view.failedRowCount, 'failing row')}` : null);

export const formatStaleness = (view) =>
  formatDuration(view.stalenessMillis) + (view.freshnessMillis ? ` of ${formatDuration(view.freshnessMillis)}` : '');

function describeNode(node) {
  return `${node.id}: ${node.role.toLowerCase()}, ${node.state.toLowerCase()}${node.isLeader ? ', leader' : ''}, `
      + `at ${node.address} on ${node.host}.`;
}

// The name of a worker or host selects its views, and those that its death reset. That of another node selects all
// views, because all depend on it. Other text is a substring search.
function filterViews(overview, views) {
  const text = getParameter('filter').trim().toLowerCase();
  const namedNode = overview.nodes.find((node) => node.id.toLowerCase() === text);
  getElement('node-detail').hidden = !namedNode;
  setText('node-detail', namedNode ? describeNode(namedNode) : '');
  const nodes = overview.nodes.filter((node) => node === namedNode || node.host.toLowerCase() === text);
  if (!nodes.length) {
    return views.filter((view) => [
      view.name, view.state, view.state === 'RUNNING' ? getViewTone(view) : '', view.reason, describeSkippedRows(view),
      ...view.inputNames,
    ].join(' ').toLowerCase().includes(text));
  }
  if (nodes.every((node) => node.role !== 'WORKER')) return views;
  const nodeIds = new Set(nodes.map((node) => node.id));
  const resetNames = new Set(nodes.flatMap((node) => node.resetViewNames));
  return views.filter((view) => resetNames.has(view.name) || view.workers.some((worker) => nodeIds.has(worker)));
}

function createHeader({title, style = '', sort}) {
  const isSelected = sort === getParameter('sort');
  return createElement('th', {class: style, ...isSelected && {'aria-sort': sort ? 'descending' : 'other'}},
      sort === undefined ? title
      : createElement('a', {href: formatLink({sort, page: ''}), id: `sort-${sort || 'name'}`}, title));
}

function createViewRow(view, isSelected) {
  const numbers = [view.term, view.busyCores.toFixed(3), formatBytes(view.stateBytes)];
  const skippedRows = describeSkippedRows(view);
  return createElement('tr', {class: isSelected ? 'selected' : ''},
      createElement('td', {},
          createElement('a', {href: formatLink({view: view.linkId}), id: `view-${view.id}`}, view.name)),
      createElement('td', {}, createBadge(getViewTone(view), view.state)),
      createElement('td', {class: 'number'}, formatStaleness(view)),
      ...numbers.map((number) => createElement('td', {class: 'number optional'}, number)),
      createElement('td', {class: 'reason'}, ...skippedRows ? [createBadge('stale', skippedRows), ' '] : [], view.reason ?? ''));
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
  const {description, getKey} = ORDERS.get(getParameter('sort')) ?? ORDERS.get('');
  const page = views.toSorted((left, right) => getKey(right) - getKey(left) || compareNames(left.name, right.name))
      .slice(start, start + PAGE_SIZE);
  const selectedView = findSelectedView(overview);
  updateChildren(getElement('view-columns'), COLUMNS.map(createHeader));
  updateChildren(getElement('view-rows'), page.map((view) => createViewRow(view, view === selectedView)));
  setText('page-range', views.length
      ? `${start + 1} to ${start + page.length} of ${formatCount(views.length, 'view')}, ${description}`
      : overview.views.length ? 'No view matches' : 'No views');
  renderPageControls(pageNumber, pageCount);
  getElement('empty-cluster').hidden = overview.views.length > 0;
  setText('connect-command', `psql -h ${overview.sqlAddress.host} -p ${overview.sqlAddress.port} -U termflow termflow`);
}
