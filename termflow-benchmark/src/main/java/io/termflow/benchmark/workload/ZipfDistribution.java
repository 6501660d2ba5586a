package io.termflow.benchmark.workload;

/** Maps uniform values to keys, so that key {@code k} has a weight of {@code (k + 1)^-exponent}. */
public final class ZipfDistribution {
  private final double[] cumulative;

  /** The first candidate key for each of as many equal intervals as there are keys. */
  private final int[] firstKeys;

  public ZipfDistribution(int keyCount, double exponent) {
    cumulative = new double[keyCount];
    double total = 0;
    for (int key = 0; key < keyCount; key++) {
      total += Math.pow(key + 1, -exponent);
      cumulative[key] = total;
    }
    for (int key = 0; key < keyCount; key++) {
      cumulative[key] /= total;
    }
    firstKeys = new int[keyCount];
    for (int interval = 0, key = 0; interval < keyCount; interval++) {
      while (cumulative[key] < (double) interval / keyCount) {
        key++;
      }
      firstKeys[interval] = key;
    }
  }

  /** Returns the key for {@code unit}, which is in [0, 1). */
  public int getKey(double unit) {
    int key = firstKeys[(int) (unit * firstKeys.length)];
    while (cumulative[key] < unit) {
      key++;
    }
    return key;
  }
}
