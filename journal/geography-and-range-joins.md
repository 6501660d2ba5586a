# Geography, and joins by ranges

A geofence view over 2,000 polygons was 15 s stale at 1,000 pings/s, because a join without keys compares every pair.

## The index

Only the last option was built.

| Option | Assessment |
|---|---|
| A rewrite to an equality join on grid cells | It would inherit parallelism, but needs a cell size. With five fixed levels every point is stored and sent five times, and projected coordinates have another scale |
| A balanced tree in the derived words of the rows | Every moving point pays an insertion and a deletion, although the polygons rarely change. It must also follow rollbacks and standbys |
| Packed k-d trees over blocks of row ids, built on demand | Chosen. An input that is never searched costs nothing, and checkpoints do not change |

The planner only adds inequalities between bounding boxes, which the join already knew as `ValueRange`s. So no plan node is new, and the index also serves `BETWEEN` on plain columns.
A geography's box has three axes on the unit sphere, which removes the cases of the antimeridian and the poles.

A bound that can fail, such as one of `ST_GeomFromText(column)` or with a radius `n * 1000`, first disabled the index. It is now infinite for the failing rows, so the pair's own condition raises the error.

The costs: the join runs on one task; a probe visits each block of 32,768 rows; and an insertion makes the next lookup build its block again.

## Measurements

On an overloaded machine, 200,000 positions/s in a window against 10,000 polygons of 16 edges:

| Step | Projection before the join | Join |
|---|---|---|
| Four calls of `shape_bound` per point | 395 ms/s | 433 ms/s for insertions only; the view was 30 s stale once rows expired too |
| A point's own coordinates as its bounds, and points decoded without a buffer | 48 ms/s | 817 ms/s with expiry; 1.1 s stale |

Half of the join's time is the tree's traversal. A geography costs about twice as much, in trigonometry. Next: sort the probes of a batch, and divide the points among tasks.

## Agreement with PostGIS

- PostGIS finds the nearest points on the sphere and measures their distance on the spheroid. Doing the same agreed to seven digits on 22,500 random pairs around both poles and the antimeridian.
- The test of a point in a spherical ring sums the areas of triangles with their apex at the point's antipode. It needs no point that is known to be outside.
- Input in WKB has its own reader, which refuses open rings and nested collections, and limits counts by the remaining bytes.
- An independent test found that `to_json` of a geometry is GeoJSON, that arrays use `:` as the delimiter, and that a polygon around the whole world was accepted although its edges are undefined.
