// The panel about one view.

import {
  createBadge, createRow, createShape, formatDuration, formatTime, getElement, setText, updateChildren,
} from './elements.js';

const BOX_WIDTH = 220;
const BOX_HEIGHT = 36;
const COLUMN_WIDTH = BOX_WIDTH + 10;
const ROW_HEIGHT = BOX_HEIGHT + 14;
const MAX_ARGUMENT_LENGTH = 34;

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
  return createShape('svg', {width, height, role: 'img', 'aria-label': 'Operator graph'}, ...edges, ...boxes);
}

// view is the entry of the overview, and tone is its color class.
export function renderDetail(view, tone, detail) {
  setText('detail-name', view.name);
  setText('detail-status', `${view.state}, term ${view.term}, epoch ${view.epoch}, `
      + `staleness ${formatDuration(view.stalenessMillis)}`);
  const cause = view.state === 'RUNNING' && detail.blocker ? null : view.reason;
  setText('detail-blocker', [detail.blocker, cause && `Cause: ${cause}`].filter(Boolean).join(' ')
      || 'No barrier is open.');
  getElement('detail-blocker').className = `banner ${tone}`;
  updateChildren(getElement('detail-graph'), [createGraph(detail.operators, view.reason !== null)]);
  updateChildren(getElement('detail-tasks'), detail.tasks.map((task, index) => createRow(
      index, task.worker, task.host, task.isPending ? createBadge(tone, task.activity) : task.activity)));
  const resets = detail.resets.map((reset) => createRow(
      formatTime(reset.startedMicros / 1000), `term\u00a0${reset.term}`, reset.cause,
      reset.outcome === 'FINISHED'
          ? formatDuration((reset.finishedMicros - reset.startedMicros) / 1000)
          : reset.outcome.toLowerCase().replace('_', ' ')));
  updateChildren(getElement('detail-resets'), resets.length ? resets : [createRow('None')]);
  setText('detail-query', detail.query);
}
