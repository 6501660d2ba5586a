package io.termflow.benchmark.workload;

/** Derives the fixed attributes of generated entities from a seed, without storing them. */
record SeededHash(long seed) {
  /** Returns a fixed uniform value in [0, 1) for one attribute of {@code key}. */
  double getUnit(long key, int attribute) {
    return (getBits(key, attribute) >>> 11) * 0x1.0p-53;
  }

  /** Returns a fixed uniform index below {@code count}. */
  int getIndex(long key, int attribute, int count) {
    return (int) (getUnit(key, attribute) * count);
  }

  /** Returns a fixed index below {@code count}; low indexes are more frequent. */
  int getSkewedIndex(long key, int attribute, int count) {
    double unit = getUnit(key, attribute);
    return (int) (unit * unit * count);
  }

  /** The SplitMix64 finalizer. */
  long getBits(long key, int attribute) {
    long value = (key + (seed * 100 + attribute) * 0x51ED27) * 0x9E3779B97F4A7C15L;
    value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    return (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
  }
}
