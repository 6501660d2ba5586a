// The next step for a view that is suspended or skips rows.

import {createElement, getElement, updateChildren} from './elements.js';

// Returns a text, and the statement that it introduces.
function selectAdvice(view, sqlName) {
  const alterView = `ALTER MATERIALIZED VIEW ${sqlName}`;
  if (view.state !== 'SUSPENDED') {
    const nameLiteral = `'${view.name.replaceAll("'", "''")}'`;
    return view.failedRowCount ? ['List the skipped rows with:',
      `SELECT failed_row, error, row_count FROM termflow.failed_rows WHERE view_name = ${nameLiteral};`] : [];
  }
  const [text, statement] = view.failedRowCount
      ? ['If the row is in a table with a primary key, correct or delete it. Otherwise, skip it:',
        `${alterView} SET (on_error = 'skip');`]
      : view.reason.includes('state_limit')
      ? ["Bound the view's state, raise its state_limit, or remove that limit:", `${alterView} RESET (state_limit);`]
      : view.reason.includes('input view') ? ['Repair the input view that the cause names.']
      : view.reason.includes('does not fit') ? ['Add workers, memory or disk space, or drop a view.']
      : view.reason.includes('checkpoint')
      ? ['Start the workers that held the checkpoint. If their disks are gone, replace the view WITH (allow_removed_rows = true).']
      : ['To try again now:', `${alterView} RESET;`];
  return [`Readers still get its last good epoch, if it has one, and it resumes by itself once the cause is gone. ${text}`,
    statement];
}

export function renderAdvice(view, sqlName) {
  const [text, statement] = selectAdvice(view, sqlName);
  updateChildren(getElement('detail-advice'),
      [...text ? [createElement('p', {}, text)] : [], ...statement ? [createElement('pre', {}, statement)] : []]);
}
