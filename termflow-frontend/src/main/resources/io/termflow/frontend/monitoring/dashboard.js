// Polls the frontend and renders the overview. The URL's fragment holds the selected view's id.

import {renderDetail} from './detail.js';
import {
  createBadge, createElement, formatBytes, formatCount, formatDuration, formatTime, getElement, setText,
  updateChildren,
} from './elements.js';

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 8000;
const PAGE_SIZE = 25;
const MIN_DENSE_VIEW_COUNT = 600;
const MIN_TIMELINE_MILLIS = 60_000;
const VIEW_TONES = {SUSPENDED: 'failed', RESETTING: 'recovering', STARTING: 'recovering'};
const NODE_TONES = {ALIVE: 'fresh', DEAD: 'failed', QUARANTINED: 'stale', DRAINING: 'recovering'};
const compareNames = new Intl.Collator('en', {numeric: true}).compare;

let overview = null;
let pageIndex = 0;

const getViewTone = (view) => VIEW_TONES[view.state] ?? (view.reason ? 'stale' : 'fresh');
const getSelectedView = () => overview?.views.find((view) => `#view=${view.id}` === location.hash);

async function fetchJson(path) {
  // A URL with credentials cannot be the base of a request.
  const response = await fetch(new URL(path, location.origin + location.pathname),
      {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

function renderSummary() {
  const countViews = (tone) => overview.views.filter((view) => getViewTone(view) === tone).length;
  const counts = [
    ['fresh', countViews('fresh'), `fresh of ${formatCount(overview.views.length, 'view')}`],
    ['stale', countViews('stale'), 'stale'],
    ['recovering', countViews('recovering'), 'resetting or starting'],
    ['failed', countViews('failed'), 'suspended'],
    ['failed', overview.nodes.filter((node) => node.state === 'DEAD').length,
      `dead of ${formatCount(overview.nodes.length, 'node')}`],
  ];
  updateChildren(getElement('summary'), counts.map(([tone, count, label]) =>
    createBadge(count ? tone : '', `${count.toLocaleString('en')} ${label}`)));
  setText('updated', `as of ${formatTime(overview.timeMillis)}`);
}

function renderIncident() {
  const {incident} = overview;
  const banner = getElement('incident');
  banner.hidden = !incident;
  if (!incident) return;
  const {first} = incident;
  const outcome = incident.inProgressCount
      ? `${incident.inProgressCount.toLocaleString('en')} still in progress`
      : `all ended within ${formatDuration(incident.endMillis - first.startMillis)}`;
  banner.className = `banner ${incident.inProgressCount ? 'failed' : ''}`;
  updateChildren(banner, [
    createElement('span', {}, `The latest resets began at ${formatTime(first.startMillis)} with: `),
    createElement('strong', {}, first.cause),
    createElement('span', {}, `. ${formatCount(incident.resetCount, 'reset')} of `
        + `${formatCount(incident.viewCount, 'view')}, ${outcome}.`),
  ]);
}

// The name of a node or host selects exactly its views; other text is a substring search.
function filterViews() {
  const text = getElement('filter').value.trim();
  const nodeIds = new Set(overview.nodes.filter((node) => node.id === text || node.host === text)
      .map((node) => node.id));
  return overview.views.filter((view) => nodeIds.size
      ? view.workers.some((worker) => nodeIds.has(worker))
      : `${view.name} ${view.state} ${view.reason ?? ''}`.toLowerCase().includes(text.toLowerCase()));
}

// Unhealthy views come first. Healthy ones keep their order, although their staleness varies.
function compareViews(left, right) {
  const getRank = (view) => (view.reason ? view.stalenessMillis : -1);
  return getRank(right) - getRank(left) || compareNames(left.name, right.name);
}

function createViewRow(view, selectedView) {
  const tone = getViewTone(view);
  const numbers = [formatDuration(view.stalenessMillis), view.term, view.epoch, formatBytes(view.stateBytes)];
  return createElement('tr', {class: view === selectedView ? 'selected' : ''},
      createElement('td', {title: view.name}, createElement('a', {href: `#view=${view.id}`}, view.name)),
      createElement('td', {}, createBadge(tone, view.state)),
      ...numbers.map((number) => createElement('td', {class: 'number'}, number)),
      createElement('td', {title: view.reason ?? ''}, view.reason ?? ''));
}

function renderViews() {
  if (!overview) return;
  const views = filterViews();
  getElement('view-cells').classList.toggle('dense', views.length >= MIN_DENSE_VIEW_COUNT);
  updateChildren(getElement('view-cells'), views.map((view) => createElement('a',
      {class: getViewTone(view), href: `#view=${view.id}`, title: view.name, tabindex: -1})));
  const lastPageIndex = Math.max(0, Math.ceil(views.length / PAGE_SIZE) - 1);
  pageIndex = Math.min(pageIndex, lastPageIndex);
  const start = pageIndex * PAGE_SIZE;
  const page = views.sort(compareViews).slice(start, start + PAGE_SIZE);
  const selectedView = getSelectedView();
  updateChildren(getElement('view-rows'), page.map((view) => createViewRow(view, selectedView)));
  setText('page-range', views.length
      ? `${start + 1} to ${start + page.length} of ${formatCount(views.length, 'view')}, stalest first` : 'No views');
  getElement('previous-page').disabled = pageIndex === 0;
  getElement('next-page').disabled = pageIndex === lastPageIndex;
}

function renderTimeline() {
  const {resets, timeMillis} = overview;
  const spanMillis = Math.max(MIN_TIMELINE_MILLIS, ...resets.map((group) => timeMillis - group.startMillis));
  setText('timeline-range', resets.length ? `the last ${formatDuration(spanMillis)}, by cause` : 'none');
  updateChildren(getElement('timeline'), resets.map((group) => {
    const durationMillis = group.endMillis - group.startMillis;
    const bar = createElement('div', {class: group.inProgressCount ? 'failed' : 'recovering'});
    bar.style.left = `${Math.min(99, 100 - 100 * (timeMillis - group.startMillis) / spanMillis)}%`;
    bar.style.width = `${100 * durationMillis / spanMillis}%`;
    const progress = group.inProgressCount ? `, ${group.inProgressCount} in progress` : '';
    const summary = `${formatCount(group.resetCount, 'reset')} in ${formatDuration(durationMillis)}${progress}: `
        + group.firstViewNames.join(', ');
    return createElement('div', {},
        createElement('div', {class: 'clipped', title: group.cause}, `${formatTime(group.startMillis)} `,
            createElement('strong', {}, group.cause)),
        createElement('div', {class: 'track'}, bar),
        createElement('div', {class: 'clipped muted', title: summary}, summary));
  }));
}

function renderHosts() {
  const taskCounts = new Map();
  for (const worker of overview.views.flatMap((view) => view.workers)) {
    taskCounts.set(worker, (taskCounts.get(worker) ?? 0) + 1);
  }
  const createNode = (node) => {
    const suffix = node.state !== 'ALIVE' ? node.state.toLowerCase()
        : node.role === 'WORKER' ? taskCounts.get(node.id) ?? 0 : node.isLeader ? 'leader' : null;
    return createElement('button', {class: `badge clipped ${NODE_TONES[node.state]}`, value: node.id},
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

// Only one request is in flight, because a worker that does not answer delays it by a second.
let isDetailLoading = false;

async function refreshDetail() {
  const view = getSelectedView();
  if (!view) getElement('detail').hidden = true;
  if (!view || isDetailLoading) return;
  isDetailLoading = true;
  try {
    const detail = await fetchJson(`api/views/${view.id}`);
    if (getSelectedView()?.id !== detail.id) return;
    renderDetail(view, getViewTone(view), detail);
    getElement('detail').hidden = false;
  } catch (error) {
    setText('detail-blocker', `Cannot update this view: ${error.message}`);
  } finally {
    isDetailLoading = false;
  }
}

async function pollOverview() {
  let failure = null;
  try {
    if (!document.hidden || !overview) {
      overview = await fetchJson('api/overview');
      [renderSummary, renderIncident, renderViews, renderTimeline, renderHosts, refreshDetail]
          .forEach((render) => render());
    }
  } catch (error) {
    failure = error;
    setText('connection', `Cannot update: ${error.message}.`
        + (overview ? ` This is the state of ${formatTime(overview.timeMillis)}.` : ''));
  }
  getElement('connection').hidden = !failure;
  document.body.classList.toggle('disconnected', failure !== null);
  setTimeout(pollOverview, POLL_INTERVAL_MILLIS);
}

function showPage(index) {
  pageIndex = index;
  renderViews();
}

getElement('filter').addEventListener('input', () => showPage(0));
getElement('previous-page').addEventListener('click', () => showPage(pageIndex - 1));
getElement('next-page').addEventListener('click', () => showPage(pageIndex + 1));
getElement('hosts').addEventListener('click', ({target}) => {
  if (target.value) {
    getElement('filter').value = target.value;
    showPage(0);
  }
});
addEventListener('hashchange', () => {
  scrollTo(0, 0);
  renderViews();
  refreshDetail();
});
pollOverview();
