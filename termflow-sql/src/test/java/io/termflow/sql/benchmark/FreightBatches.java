package io.termflow.sql.benchmark;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Hashing;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Generates the freight workload's full-rate input directly as column batches. */
final class FreightBatches {
  static final long SECOND = 1_000_000;
  static final long START_MICROS = 1_800_000_000L * SECOND;
  private static final int VEHICLE_COUNT = 200_000;
  private static final int CUSTOMER_COUNT = 100_000;
  private static final int SHIPMENTS_PER_STAGE = 200_000;
  private static final List<String> SHIPMENT_STAGES =
      List.of(
          "created",
          "picked_up",
          "at_depot",
          "in_transit",
          "at_border",
          "at_depot",
          "out_for_delivery",
          "delivered",
          "exception");
  private static final List<String> CUSTOMS_STAGES =
      List.of("submitted", "inspected", "assessed", "cleared", "held");
  private static final List<String> PORTS =
      IntStream.range(0, 84).mapToObj(port -> "PORT" + port).toList();
  private static final int[] VEHICLES = createZipfTable(VEHICLE_COUNT, 0.5, 1 << 22);
  private static final int[] CARRIERS = createZipfTable(2_000, 1.1, 1 << 17);
  private static final int[] CUSTOMERS = createZipfTable(CUSTOMER_COUNT, 1.0, 1 << 21);
  private static final int[] REGIONS = createZipfTable(12, 0.7, 1 << 10);

  private final SplittableRandom random;
  private final long startMicros;
  private final long durationMicros;

  /** Covers the interval that starts {@code startMicros} after the start of the load. */
  FreightBatches(long startMicros, long durationMicros) {
    this.startMicros = startMicros;
    this.durationMicros = durationMicros;
    random = new SplittableRandom(startMicros);
  }

  Batch createBatch(String table) {
    return switch (table) {
      case "vehicles" -> createVehicles(startMicros == 0 ? VEHICLE_COUNT : 0);
      case "customers" -> createCustomers(startMicros == 0 ? CUSTOMER_COUNT : 0);
      case "gps_events" -> createPings();
      case "shipment_events" -> createShipmentEvents();
      default -> createCustomsEvents();
    };
  }

  private static Batch createVehicles(int count) {
    long[] ids = LongStream.range(0, count).toArray();
    return combineColumns(
        count,
        new LongVector(ids, null),
        mapTexts(
            ids,
            List.of("van", "rigid", "articulated", "tanker", "reefer"),
            id -> (long) (hashToUnit(id, 3) * 5)),
        markNonReefers(ids, mapLongs(ids, id -> 4 + id % 6)));
  }

  private static Batch createCustomers(int count) {
    long[] ids = LongStream.range(0, count).toArray();
    return combineColumns(
        count,
        new LongVector(ids, null),
        mapTexts(ids, Arrays.stream(ids).mapToObj(id -> "Customer " + id).toList(), id -> id),
        mapTexts(
            ids,
            List.of("gold", "silver", "standard"),
            id -> Math.min(2, ((long) (hashToUnit(id, 4) * 10) + 1) / 2)));
  }

  private Batch createPings() {
    long[] ids = createEventIds(1_600_000);
    long hotVehicle = (long) (hashToUnit(startMicros / (30 * SECOND), 6) * VEHICLE_COUNT);
    long[] vehicles =
        mapLongs(
                ids,
                _ ->
                    random.nextDouble() < 0.03
                        ? hotVehicle
                        : VEHICLES[random.nextInt(VEHICLES.length)])
            .values();
    double elapsed = (double) startMicros / SECOND;
    return combineColumns(
        ids.length,
        new LongVector(ids, null),
        new LongVector(vehicles, null),
        mapLongs(vehicles, id -> drawKey(CARRIERS, id, 2)),
        mapLongs(vehicles, FreightBatches::getRegion),
        mapLongs(
            vehicles,
            id ->
                drawCoordinate(40 + getRegion(id) / 4 * 5, hashToUnit(id, 7) * 5 + elapsed * 2e-4)),
        mapLongs(
            vehicles,
            id -> drawCoordinate(getRegion(id) % 4 * 6, hashToUnit(id, 8) * 6 + elapsed * 2e-4)),
        mapLongs(
            ids,
            _ ->
                random.nextDouble() < 0.2
                    ? 0
                    : Math.clamp((long) random.nextGaussian(70, 22), 1, 180)),
        mapLongs(
            vehicles,
            id -> Math.floorMod((long) Math.floor(hashToUnit(id, 9) * 100 - elapsed / 20), 100)),
        markNonReefers(vehicles, mapLongs(ids, _ -> Math.round(random.nextGaussian(2, 2.5)))),
        drawEventTimes(ids));
  }

  private Batch createShipmentEvents() {
    long[] ids = createEventIds(320_000);
    LongUnaryOperator toShipment = id -> 1_000_000_000 + id / 8 - id % 8 * SHIPMENTS_PER_STAGE;
    long[] shipments = mapLongs(ids, toShipment).values();
    return combineColumns(
        ids.length,
        new LongVector(ids, null),
        new LongVector(shipments, null),
        mapLongs(shipments, id -> drawKey(CUSTOMERS, id, 12)),
        mapLongs(shipments, id -> getRegion(getVehicle(id)) * 50 + drawSkewedKey(id, 13, 50)),
        mapLongs(shipments, id -> getRegion(getVehicle(id))),
        mapLongs(shipments, FreightBatches::getVehicle),
        mapTexts(
            ids,
            SHIPMENT_STAGES,
            id -> id % 8 == 7 && hashToUnit(toShipment.applyAsLong(id), 10) < 0.02 ? 8 : id % 8),
        mapLongs(shipments, id -> Math.round(100 * Math.pow(2000, hashToUnit(id, 14)))),
        mapLongs(
            ids,
            id ->
                START_MICROS
                    + startMicros
                    + (long)
                        (((6 - id % 8) * 5 + hashToUnit(toShipment.applyAsLong(id), 11) * 50)
                            * SECOND)),
        drawEventTimes(ids));
  }

  private Batch createCustomsEvents() {
    long[] ids = createEventIds(80_000);
    LongUnaryOperator toShipment =
        id -> 1_000_000_000 + id / 4 * 2 - (id % 4 + 3) * SHIPMENTS_PER_STAGE;
    long[] shipments = mapLongs(ids, toShipment).values();
    boolean[] hasNoDuty = new boolean[ids.length];
    for (int row = 0; row < ids.length; row++) {
      hasNoDuty[row] = ids[row] % 4 < 2;
    }
    return combineColumns(
        ids.length,
        new LongVector(ids, null),
        new LongVector(shipments, null),
        mapLongs(shipments, id -> getRegion(getVehicle(id))),
        mapTexts(shipments, PORTS, id -> getRegion(getVehicle(id)) * 7 + drawSkewedKey(id, 16, 7)),
        mapLongs(shipments, id -> 1 + drawSkewedKey(id, 17, 97)),
        mapTexts(
            ids,
            CUSTOMS_STAGES,
            id ->
                id % 4 >= 2
                        && hashToUnit(toShipment.applyAsLong(id), 15) < (id % 4 == 2 ? 0.1 : 0.05)
                    ? 4
                    : id % 4),
        new LongVector(
            mapLongs(shipments, id -> Math.round(100 * Math.pow(50_000, hashToUnit(id, 18))))
                .values(),
            hasNoDuty),
        mapLongs(ids, _ -> (long) (900 * random.nextExponential())),
        drawEventTimes(ids));
  }

  private long[] createEventIds(long rate) {
    return LongStream.range(
            startMicros * rate / SECOND, (startMicros + durationMicros) * rate / SECOND)
        .toArray();
  }

  private LongVector drawEventTimes(long[] ids) {
    return mapLongs(
        ids,
        id ->
            START_MICROS
                + startMicros
                + (id - ids[0]) * durationMicros / ids.length
                - random.nextLong(random.nextDouble() < 0.005 ? 180 * SECOND : SECOND / 2));
  }

  private long drawCoordinate(long origin, double offset) {
    return Double.doubleToLongBits(
        Math.rint((origin + offset + random.nextDouble(1e-3)) * 1e6) / 1e6);
  }

  private static long getRegion(long vehicle) {
    return drawKey(REGIONS, vehicle, 1);
  }

  private static long getVehicle(long shipment) {
    return (long) (hashToUnit(shipment, 5) * VEHICLE_COUNT);
  }

  private static long drawKey(int[] table, long id, int salt) {
    return table[(int) (hashToUnit(id, salt) * table.length)];
  }

  private static long drawSkewedKey(long id, int salt, int keyCount) {
    return (long) (hashToUnit(id, salt) * hashToUnit(id, salt) * keyCount);
  }

  private static double hashToUnit(long key, int salt) {
    return (Hashing.combineHash(Hashing.combineHash(salt, 1), key) >>> 11) * 0x1p-53;
  }

  /** Returns the inverse distribution function at {@code size} points. */
  private static int[] createZipfTable(int keyCount, double exponent, int size) {
    double total =
        IntStream.rangeClosed(1, keyCount).mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
    int[] table = new int[size];
    double cumulative = 0;
    for (int key = 0, index = 0; key < keyCount; key++) {
      cumulative += Math.pow(key + 1, -exponent) / total;
      while (index < size && index < cumulative * size) {
        table[index++] = key;
      }
    }
    return table;
  }

  private static LongVector markNonReefers(long[] vehicles, LongVector values) {
    boolean[] nulls = new boolean[vehicles.length];
    for (int row = 0; row < nulls.length; row++) {
      nulls[row] = hashToUnit(vehicles[row], 3) < 0.8;
    }
    return new LongVector(values.values(), nulls);
  }

  private static LongVector mapLongs(long[] keys, LongUnaryOperator function) {
    return new LongVector(Arrays.stream(keys).map(function).toArray(), null);
  }

  private static Vector mapTexts(long[] keys, List<String> texts, LongUnaryOperator toIndex) {
    Batch entries =
        Batch.fromRows(
            List.of(DataType.TEXT), texts.stream().map(text -> List.of(Value.of(text))).toList());
    return entries
        .getColumn(0)
        .gather(
            Arrays.stream(keys).mapToInt(key -> (int) toIndex.applyAsLong(key)).toArray(),
            keys.length);
  }

  private static Batch combineColumns(int rowCount, Vector... columns) {
    return new Batch(rowCount, List.of(columns), null);
  }
}
