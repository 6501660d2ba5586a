// Uses a cluster through node-postgres.
const assert = require('node:assert/strict');
const { Client } = require('pg');

async function checkClient(client) {
  await client.query(
    'CREATE TABLE js_items (id integer PRIMARY KEY, code char(3), details jsonb, created timestamp(3) with time zone)');
  await client.query('CREATE MATERIALIZED VIEW js_counts AS SELECT code, count(*) FROM js_items GROUP BY code');
  const created = new Date('2027-01-02T03:04:05.678Z');
  for (const id of [1, 2, 3]) {
    await client.query({
      name: 'insert_item',
      text: 'INSERT INTO js_items VALUES ($1, $2, $3, $4)',
      values: [id, id < 3 ? 'a' : 'b', { id }, created],
    });
  }
  const selected = await client.query(
    'SELECT * FROM js_items WHERE id = ANY($1) AND code = ANY($2::text[])', [[2, 3], ['a', 'c"']]);
  assert.deepEqual(selected.rows, [{ id: 2, code: 'a  ', details: { id: 2 }, created }]);

  await client.query('BEGIN');
  assert.equal((await client.query('UPDATE js_items SET code = $1 WHERE id = ANY($2)', ['b', [2]])).rowCount, 1);
  await client.query('COMMIT');
  await client.query('FLUSH');
  assert.deepEqual((await client.query('SELECT * FROM js_counts ORDER BY code')).rows,
    [{ code: 'a  ', count: '1' }, { code: 'b  ', count: '2' }]);

  assert.deepEqual((await client.query('DELETE FROM js_items WHERE id > $1 RETURNING id', [2])).rows, [{ id: 3 }]);
  assert.deepEqual((await client.query('SELECT 1 = ANY($1) AS found, $1 AS ids', [[1]])).rows, [{ found: true, ids: [1] }]);
  await assert.rejects(client.query('SELECT 1 = ANY($1)', ['1']), { code: '22P02' });
  await assert.rejects(client.query("UPDATE js_items SET code = 'long'"), { code: '22001' });
}

const client = new Client();
client.connect().then(() => checkClient(client)).finally(() => client.end());
