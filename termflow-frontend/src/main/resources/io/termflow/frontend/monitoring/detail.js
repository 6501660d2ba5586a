// The panel about one view.

import {renderAdvice} from './advice.js';
import {
  createBadge, createElement, createRow, createShape, formatDuration, formatTime, getElement, setText, updateChildren,
} from './elements.js';
import {findSelectedView, formatLink, formatSelectionLink, getParameter} from './navigation.js';
import {fetchJson} from './requests.js';
import {selectSampleView} from './sample.js';
import {describeSkippedRows, formatStaleness, getViewTone} from './views.js';

const BOX_WIDTH = 220;
const BOX_HEIGHT = 36;
const COLUMN_WIDTH = BOX_WIDTH + 10;
const ROW_HEIGHT = BOX_HEIGHT + 14;
const MAX_ARGUMENT_LENGTH = 34;
// A graph that would have to shrink further scrolls.
const MIN_GRAPH_SCALE = 0.68;
const MAX_DEPENDENT_COUNT = 20;

// The latest response, with its view's id and either its detail or its error.
let latest = {};
// One request per view is in flight, because a worker that does not answer delays it by a second.
const loadingViewIds = new Set();

// Returns each operator's top center. Rows flow down, and each leaf has its own column.
function layOutOperators(operators) {
  const nodes = operators.map((operator) => ({...operator, inputs: [], depth: 0}));
  let leafCount = 0;
  nodes.forEach((node, index) => {
    if (node.parent >= 0) {
      node.depth = nodes[node.parent].depth + 1;
      nodes[node.parent].inputs.push(node);
    }
    if (nodes[index + 1]?.parent !== index) node.x = (leafCount++ + 0.5) * COLUMN_WIDTH;
  });
  const maxDepth = Math.max(...nodes.map((node) => node.depth));
  for (const node of nodes.toReversed()) {
    node.x ??= (node.inputs[0].x + node.inputs.at(-1).x) / 2;
    node.y = (maxDepth - node.depth) * ROW_HEIGHT + 2;
  }
  return {nodes, width: leafCount * COLUMN_WIDTH, height: maxDepth * ROW_HEIGHT + BOX_HEIGHT + 4};
}

function createGraph(operators, isStale) {
  const {nodes, width, height} = layOutOperators(operators);
  const edges = nodes.flatMap((node) => node.inputs.map((input) => createShape('path', {
    d: `M${input.x} ${input.y + BOX_HEIGHT}v5H${node.x}V${node.y}l-3 -4m3 4l3 -4`,
  })));
  const boxes = nodes.map((node) => createShape('g', {class: node.isBlocking && isStale ? 'failed' : ''},
      createShape('title', {}, `${node.kind} ${node.arguments}`),
      createShape('rect', {x: node.x - BOX_WIDTH / 2, y: node.y, width: BOX_WIDTH, height: BOX_HEIGHT, rx: 4}),
      createShape('text', {x: node.x, y: node.y + 15}, node.kind),
      createShape('text', {x: node.x, y: node.y + 29, class: 'muted'},
          node.arguments.length > MAX_ARGUMENT_LENGTH
              ? `${node.arguments.slice(0, MAX_ARGUMENT_LENGTH - 1)}…` : node.arguments)));
  const graph = createShape('svg',
      {width, viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': 'Operator graph'}, ...edges, ...boxes);
  graph.style.minWidth = `${width * MIN_GRAPH_SCALE}px`;
  return graph;
}

// A materialized view links to its panel, and any other relation to the views that read it.
function createRelationLinks(overview, label, names) {
  return names.flatMap((name, index) => {
    const view = overview.views.find((candidate) => candidate.name === name);
    const href = view ? formatLink({view: view.linkId}) : formatSelectionLink({view: '', filter: name});
    return [createElement('span', {}, index ? ', ' : label), createElement('a', {href}, name)];
  });
}

function renderRelations(overview, view) {
  const dependentNames = overview.views.filter((other) => other.inputNames.includes(view.name)).map(({name}) => name);
  updateChildren(getElement('detail-relations'), [
    ...createRelationLinks(overview, 'Reads ', view.inputNames),
    ...createRelationLinks(overview, '. Read by ', dependentNames.slice(0, MAX_DEPENDENT_COUNT)),
    ...dependentNames.length > MAX_DEPENDENT_COUNT ? [createElement('a', {href: formatSelectionLink({view: '', filter: view.name})},
        ` and ${dependentNames.length - MAX_DEPENDENT_COUNT} more`)] : [],
  ]);
}

function renderPlanAndTasks(view, detail) {
  const tone = getViewTone(view);
  updateChildren(getElement('detail-graph'), [createGraph(detail.operators, view.reason !== null)]);
  updateChildren(getElement('detail-tasks'), detail.tasks.map((task, index) => createRow(
      index, task.worker, task.host, task.isPending ? createBadge(tone, task.activity) : task.activity)));
  const resets = detail.resets.map((reset, index) => createRow(
      formatTime(reset.startedMicros / 1000), `term\u00a0${reset.term}`, reset.cause,
      index === 0 && view.state === 'SUSPENDED' && reset.outcome === 'SUPERSEDED' ? createBadge(tone, 'now suspended')
      : reset.outcome === 'FINISHED'
          ? formatDuration((reset.finishedMicros - reset.startedMicros) / 1000)
          : reset.outcome.toLowerCase().replace('_', ' ')));
  updateChildren(getElement('detail-resets'), resets.length ? resets : [createRow('None')]);
  setText('detail-query', detail.query);
}

// view is the entry of the overview, or undefined if the selected view does not exist.
function renderPanel(overview, view) {
  const {detail, error} = view && latest.id === view.id ? latest : {};
  setText('detail-name', view?.name ?? 'Unknown view');
  setText('detail-status', view
      ? `${view.state}, term ${view.term}, epoch ${view.epoch}, staleness ${formatStaleness(view)}` : '');
  const cause = view?.reason;
  const messages = view
      ? [detail?.blocker, cause && `Cause: ${cause}.`, describeSkippedRows(view) && `It ${describeSkippedRows(view)}.`,
        error && `Cannot update this view: ${error.message}.`]
      : ['The view of this link does not exist. It was dropped, or belongs to another cluster.'];
  setText('detail-blocker', messages.filter(Boolean).join(' ') || (detail ? 'No barrier is open.' : 'Loading.'));
  getElement('detail-blocker').className = `banner ${view ? getViewTone(view) : 'failed'}`;
  for (const id of ['detail-relations', 'detail-advice', 'detail-body', 'sample']) getElement(id).hidden = !detail;
  selectSampleView(detail?.sqlName ?? null);
  if (detail) {
    renderRelations(overview, view);
    renderAdvice(view, detail.sqlName);
    renderPlanAndTasks(view, detail);
  }
}

export async function renderDetail(overview) {
  const view = findSelectedView(overview);
  getElement('detail').hidden = !getParameter('view');
  getElement('close-detail').href = formatLink({view: ''});
  renderPanel(overview, view);
  if (!view || loadingViewIds.has(view.id)) return;
  loadingViewIds.add(view.id);
  const response = await fetchJson(`api/views/${view.id}`).then((detail) => ({detail}), (error) => ({error}));
  loadingViewIds.delete(view.id);
  if (view === findSelectedView(overview)) {
    latest = {id: view.id, ...response};
    renderPanel(overview, view);
  }
}
