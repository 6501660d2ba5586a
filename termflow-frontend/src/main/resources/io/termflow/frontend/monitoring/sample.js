// Shows the first rows of a view. They come from a subscription, which has the privileges of the visitor's role.

import {createElement, formatCount, getElement, setText, updateChildren} from './elements.js';
import {fetchPath} from './requests.js';

const MAX_ROW_COUNT = 10;
const MAX_TEXT_LENGTH = 1 << 20;

let selectedName = null;

// Returns null unless text is JSON. Numbers keep all their digits.
function parseJson(text) {
  try {
    return JSON.parse(text, (key, value, {source}) => (typeof value === 'number' ? JSON.rawJSON(source) : value));
  } catch {
    return null;
  }
}

// Returns the changes that are whole in the start of an event, which can be far too large to load.
function parseLeadingChanges(data) {
  let changes = [];
  for (const {index} of data.matchAll(/,\{"weight":/g)) {
    changes = parseJson(`${data.slice(0, index)}]}`)?.changes ?? changes;
    if (changes.length >= MAX_ROW_COUNT) break;
  }
  return changes;
}

async function fetchChanges(sqlName) {
  const parameters = new URLSearchParams({query: `SELECT * FROM ${sqlName}`, application_name: 'dashboard'});
  const response = await fetchPath(`api/subscribe?${parameters}`);
  if (!response.ok) throw new Error((await response.json()).message);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = '';
  try {
    while (true) {
      const {done, value} = await reader.read();
      if (done) throw new Error('the frontend ended the response');
      text += value;
      const [, data = '', lineEnd] = /(?:^|\n)data: ([^\n]*)(\n)?/.exec(text) ?? [];
      if (lineEnd) {
        const {changes, message} = parseJson(data);
        if (!changes) throw new Error(message);
        return changes.slice(0, MAX_ROW_COUNT);
      }
      const changes = parseLeadingChanges(data);
      if (changes.length >= MAX_ROW_COUNT || (changes.length && text.length > MAX_TEXT_LENGTH)) return changes;
      if (text.length > MAX_TEXT_LENGTH) throw new Error('the first row is too large to show');
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}

// Equal rows arrive as one change, whose weight is their number.
function listRows(changes) {
  return changes.flatMap(({weight, row}) => Array(Math.min(Number(weight.rawJSON), MAX_ROW_COUNT)).fill(row))
      .slice(0, MAX_ROW_COUNT);
}

function createCell(value) {
  const text = typeof value === 'string' ? value : value === null ? 'NULL' : JSON.stringify(value);
  return createElement('td', {class: value === null ? 'clipped muted' : 'clipped', title: text}, text);
}

function renderSample(status, rows) {
  setText('sample-status', status);
  updateChildren(getElement('sample-rows'), rows.length ? [
    createElement('tr', {}, ...Object.keys(rows[0]).map((name) => createElement('th', {}, name))),
    ...rows.map((row) => createElement('tr', {}, ...Object.values(row).map(createCell))),
  ] : []);
}

// sqlName is null while no view is shown.
export function selectSampleView(sqlName) {
  if (sqlName !== selectedName) renderSample('', []);
  selectedName = sqlName;
}

getElement('load-sample').addEventListener('click', async () => {
  const sqlName = selectedName;
  renderSample('Loading.', []);
  const [status, rows] = await fetchChanges(sqlName).then(listRows).then(
      (rows) => [rows.length ? `${formatCount(rows.length, 'row')}, in no order` : 'The view is empty.', rows],
      (error) => [`Cannot read the view: ${error.message}.`, []]);
  if (sqlName === selectedName) renderSample(status, rows);
});
