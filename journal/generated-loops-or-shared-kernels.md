# Generated loops or shared kernels

## Problem

A tree of [shared kernels](expression-kernels.md) makes one pass and one array per node, and another pass for each
range check: `floor(latitude * 5)::integer` takes six. Expressions were 40% of `traffic_grid`. A loop that is generated
for the view makes one pass, but starts in the interpreter whenever the view moves.

## Both designs

The commit "Buffer pre-aggregated columns, and generate loops for expressions" generates a hidden class with
`java.lang.classfile` for any tree of integer and double arithmetic, casts, comparisons, `AND` and `OR`. The loop has no
branch. It collects a failure bit for every value that might need a check, and the kernels then repeat the batch, as they
do for a batch with NULLs. So errors are implemented once.

`FusionBenchmark` at that commit, one fresh JVM per figure, thread CPU time on a machine with a load average of about 20.
Single runs; repeated ones differ by up to 40%.

| Steady ns per row | C1, kernels | C1, generated | C2, kernels | C2, generated |
|---|---|---|---|---|
| `region_id = 5` | 3.5 | 7.1 | 0.9 | 1.8 |
| `region_id = 5 AND speed_kph > 120` | 3.3 | 9.5 | 1.0 | 2.6 |
| `speed_kph / 5 * 5` | 8.5 | 8.6 | 2.3 | 3.1 |
| `floor(latitude * 5)::integer` | 15.5 | 6.9 | 4.7 | 2.7 |
| The geofence predicate | 32.4 | 13.1 | 14.0 | 8.3 |

Time to full speed, as the milliseconds for the first 4,096, 65,536, 1 million and 17 million rows. "Warm" is a JVM that
has run the same shape with another constant, as a worker that takes over a task may have.

| Expression | JVM | Kernels | Generated |
|---|---|---|---|
| `region_id = 5` | C2, warm | 0.7, 1.3, 3.4, 19 | 2.8, 5.8, 14, 67 |
| Grid | C1, fresh | 7, 31, 166, 738 | 16, 26, 36, 155 |
| | C1, warm | 0.9, 2.1, 15, 231 | 3.1, 14, 23, 134 |
| | C2, fresh | 9, 35, 75, 179 | 19, 31, 79, 373 |
| | C2, warm | 1.0, 2.3, 7.8, 81 | 3.5, 17, 38, 132 |
| Geofence | C1, warm | 1.1, 3.8, 40, 525 | 6.6, 31, 44, 239 |
| | C2, warm | 1.3, 2.9, 27, 242 | 4.5, 30, 66, 201 |

## Choice

Shared kernels run everything at first. After 4 million rows, a tree of at least three arithmetic calls, casts or
comparisons gets a generated loop, which costs 10 to 30 ms once. A recovery has normally caught up by then.

Connectives and integer division were removed from the generator. The kernels test a later conjunct on the survivors
only, and select without an array of booleans.

## Wrong guesses

- Generation was expected to cost over 100 ms for loading the class-file library. It costs 3 to 10 ms, because the JVM
  already uses that library for lambdas. Interpreting the new loop costs more.
- In a fresh JVM the kernels have no advantage: they are cold too, and there are more of them to compile.
- Generated code was expected to win everywhere in the steady state. It wins only where it removes passes.
