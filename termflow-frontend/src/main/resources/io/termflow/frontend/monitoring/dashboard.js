// Polls the frontend, renders the page, and marks data that is not current.

import {renderDetail} from './detail.js';
import {
  compareNames, createBadge, createElement, formatCount, formatTime, getElement, setText, updateChildren,
} from './elements.js';
import {findSelectedView, formatLink, formatSelectionLink, getParameter} from './navigation.js';
import {describeSilence, fetchJson} from './requests.js';
import {renderIncident, renderTimeline} from './resets.js';
import {renderSinks} from './sinks.js';
import {renderSources} from './sources.js';
import {describeSkippedRows, getViewTone, renderViews} from './views.js';

const POLL_INTERVAL_MILLIS = 1000;
const RESPONSE_WARNING_MILLIS = 1000;
const NODE_TONES = {ALIVE: 'fresh', DEAD: 'failed', QUARANTINED: 'stale', DRAINING: 'recovering'};

let overview = null;
let isPolling = false;
let shownViewParameter = getParameter('view');

function renderSummary() {
  const countViews = (tone) => overview.views.filter((view) => getViewTone(view) === tone).length;
  const skippingCount = overview.views.filter(describeSkippedRows).length;
  const counts = [
    ['fresh', countViews('fresh'), `fresh of ${formatCount(overview.views.length, 'view')}`],
    ['stale', countViews('stale'), 'stale'],
    ['recovering', countViews('recovering'), 'resetting or starting'],
    ['failed', countViews('failed'), 'suspended'],
    ...skippingCount ? [['stale', skippingCount, 'skipping failing rows']] : [],
    ...overview.sources.length ? [['failed', overview.sources.filter((source) => source.lastError).length,
      `with an error of ${formatCount(overview.sources.length, 'source')}`]] : [],
    ...overview.sinks.length ? [['failed', overview.sinks.filter((sink) => sink.lastError).length,
      `failing or stopped of ${formatCount(overview.sinks.length, 'sink')}`]] : [],
    ['failed', overview.nodes.filter((node) => node.state === 'DEAD').length,
      `dead of ${formatCount(overview.nodes.length, 'node')}`],
  ];
  updateChildren(getElement('summary'), counts.map(([tone, count, label]) =>
    createBadge(count ? tone : '', `${count.toLocaleString('en')} ${label}`)));
  const problems = counts.filter(([tone, count]) => count && tone !== 'fresh').map(([, count, label]) => `${count} ${label}`);
  document.title = [findSelectedView(overview)?.name, problems.join(', '), 'Termflow'].filter(Boolean).join(' - ');
  setText('updated', `as of ${formatTime(overview.timeMillis)}`);
}

function renderLogOutage() {
  getElement('log-outage').hidden = !overview.logOutage;
  setText('log-outage', `Writes and views wait for the log; ${overview.logOutage}.`);
}

function renderHosts() {
  const taskCounts = new Map();
  for (const worker of overview.views.flatMap((view) => view.workers)) {
    taskCounts.set(worker, (taskCounts.get(worker) ?? 0) + 1);
  }
  const createNode = (node) => {
    const suffix = node.state !== 'ALIVE' ? node.state.toLowerCase()
        : node.role === 'WORKER' ? taskCounts.get(node.id) ?? 0 : node.isLeader ? 'leader' : null;
    return createElement('a',
        {class: `badge clipped ${NODE_TONES[node.state]}`, href: formatSelectionLink({filter: node.id}), id: `node-${node.id}`},
        suffix === null ? node.id : `${node.id}: ${suffix}`);
  };
  const isHealthy = (nodes) => nodes.every((node) => node.state === 'ALIVE');
  const hosts = [...Map.groupBy(overview.nodes.sort((left, right) => compareNames(left.id, right.id)),
      (node) => node.host)];
  hosts.sort(([leftHost, leftNodes], [rightHost, rightNodes]) =>
    isHealthy(leftNodes) - isHealthy(rightNodes) || compareNames(leftHost, rightHost));
  updateChildren(getElement('hosts'), hosts.map(([host, nodes]) => createElement('div', {},
      createElement('span', {class: 'clipped', title: host}, host),
      createElement('span', {}, ...nodes.map(createNode)))));
}

function renderPage() {
  if (getElement('filter').value !== getParameter('filter')) getElement('filter').value = getParameter('filter');
  if (!overview) return;
  // Elements are reused by index, so the focused one may show another item afterwards.
  const focusedId = document.activeElement.id;
  [renderSummary, renderLogOutage, renderIncident, renderViews, renderSources, renderSinks, renderTimeline, renderHosts,
    renderDetail]
      .forEach((render) => render(overview));
  if (focusedId && document.activeElement.id !== focusedId) {
    (getElement(focusedId) ?? getElement('views')).focus({preventScroll: true});
  }
}

// cause is null while the data is current.
function renderConnection(cause) {
  setText('connection', `Cannot update: ${cause}.`
      + (overview ? ` This is the state of ${formatTime(overview.timeMillis)}.` : ''));
  getElement('connection').hidden = cause === null;
  document.body.classList.toggle('outdated', cause !== null);
  if (cause !== null) document.title = 'Cannot update - Termflow';
}

async function pollOverview() {
  if (isPolling) return;
  isPolling = true;
  do {
    const warning = setTimeout(() => getElement('connection').hidden && renderConnection(describeSilence()),
        RESPONSE_WARNING_MILLIS);
    try {
      overview = await fetchJson('api/overview');
      renderPage();
      renderConnection(null);
    } catch (error) {
      renderConnection(error.message);
    }
    clearTimeout(warning);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  } while (!document.hidden);
  isPolling = false;
  document.body.classList.add('outdated');
}

getElement('filter').addEventListener('input', ({target}) => {
  // A search is one entry of the history, however many keys it takes.
  const updateHistory = getParameter('filter') && target.value ? history.replaceState : history.pushState;
  updateHistory.call(history, null, '', formatLink({filter: target.value, page: ''}));
  renderPage();
});
for (const id of ['previous-page', 'next-page']) {
  getElement(id).addEventListener('click', ({target}) => location.assign(target.value));
}
addEventListener('keydown', (event) => {
  if (event.key === 'Escape' && getParameter('view')) {
    event.preventDefault();
    location.assign(formatLink({view: ''}));
  }
});
// Back returns to the position and the focus of an entry. The browser alone would restore it before the panel closes.
history.scrollRestoration = 'manual';
addEventListener('click', () => history.replaceState({scrollY, focusedId: document.activeElement.id}, ''), {capture: true});
addEventListener('hashchange', () => {
  renderPage();
  const opensPanel = getParameter('view') && getParameter('view') !== shownViewParameter;
  shownViewParameter = getParameter('view');
  getElement(history.state?.focusedId || (opensPanel ? 'detail' : ''))?.focus({preventScroll: true});
  scrollTo(0, history.state?.scrollY ?? 0);
});
document.addEventListener('visibilitychange', pollOverview);
renderPage();
pollOverview();
