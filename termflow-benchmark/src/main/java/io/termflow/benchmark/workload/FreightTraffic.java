package io.termflow.benchmark.workload;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The schedule and the key distributions that the freight schemas share. A round is one COPY into
 * each event table, with 80% position, 16% shipment and 4% customs rows.
 */
final class FreightTraffic {
  static final int VEHICLE_COUNT = 200_000;
  static final int CARRIER_COUNT = 2_000;
  static final int CUSTOMER_COUNT = 100_000;
  static final int REGION_COUNT = 12;
  static final int DEPOTS_PER_REGION = 50;
  static final int PORTS_PER_REGION = 7;
  static final int SHIPMENT_STAGE_COUNT = 8;
  static final int CUSTOMS_STAGE_COUNT = 4;
  static final ZipfDistribution CARRIERS = new ZipfDistribution(CARRIER_COUNT, 1.1);
  static final ZipfDistribution CUSTOMERS = new ZipfDistribution(CUSTOMER_COUNT, 1.0);
  static final ZipfDistribution REGIONS = new ZipfDistribution(REGION_COUNT, 0.7);

  private static final ZipfDistribution VEHICLES = new ZipfDistribution(VEHICLE_COUNT, 0.5);
  private static final int[] EVENT_TABLE_PERCENTAGES = {80, 16, 4};
  private static final int STAGE_SECONDS = 5;
  private static final int ROUNDS_PER_UPDATE = 20;
  private static final long FIRST_SHIPMENT_ID = 1_000_000_000;

  private final SeededHash hash;
  private final int eventsPerSecond;
  private final int rowsPerRound;
  private final long shipmentsPerStage;
  private final byte[] vehicleRegions = new byte[VEHICLE_COUNT];
  private final short[] vehicleCarriers = new short[VEHICLE_COUNT];
  private final List<Step> steps = new ArrayList<>();

  FreightTraffic(SeededHash hash, int eventsPerSecond) {
    this.hash = hash;
    this.eventsPerSecond = eventsPerSecond;
    // Below 200,000 events per second, rounds shrink so that there are still 20 per second.
    rowsPerRound = Math.clamp(eventsPerSecond / 20 / 200 * 200L, 200, 10_000);
    shipmentsPerStage = eventsPerSecond * 16L / 100 / SHIPMENT_STAGE_COUNT * STAGE_SECONDS / 2 * 2;
    for (int vehicle = 0; vehicle < VEHICLE_COUNT; vehicle++) {
      vehicleRegions[vehicle] = (byte) REGIONS.getKey(hash.getUnit(vehicle, 1));
      vehicleCarriers[vehicle] = (short) CARRIERS.getKey(hash.getUnit(vehicle, 2));
    }
  }

  void scheduleReferenceCopy(String table, int rowCount) {
    addStep(table, true, rowCount, Step.BEFORE_LOAD);
  }

  /**
   * Schedules the rounds, and one statement for each of {@code updatedTables} after every 20.
   * During the first {@code rampSeconds}, rounds are left out, so that the rate rises from a tenth.
   */
  void scheduleRounds(
      List<String> eventTables, List<String> updatedTables, int seconds, double rampSeconds) {
    double dueRoundCount = 0;
    for (long round = 0; round < (long) eventsPerSecond * seconds / rowsPerRound; round++) {
      long scheduledNanos = Math.round(1e9 * round * rowsPerRound / eventsPerSecond);
      dueRoundCount +=
          scheduledNanos >= rampSeconds * 1e9
              ? 1
              : Math.max(0.1, scheduledNanos / (rampSeconds * 1e9));
      if (dueRoundCount < 1) {
        continue;
      }
      dueRoundCount--;
      for (int index = 0; index < eventTables.size(); index++) {
        int rowCount = rowsPerRound * EVENT_TABLE_PERCENTAGES[index] / 100;
        addStep(eventTables.get(index), true, rowCount, scheduledNanos);
      }
      if (round % ROUNDS_PER_UPDATE == ROUNDS_PER_UPDATE - 1) {
        updatedTables.forEach(table -> addStep(table, false, 1, scheduledNanos));
      }
    }
  }

  List<Step> getSteps() {
    return steps;
  }

  /** Returns the id of the step's first event, which is unique in its table. */
  long getFirstEventId(Step step) {
    return Math.round(step.scheduledNanos() / 1e9 * eventsPerSecond / rowsPerRound)
        * step.rowCount();
  }

  static long getScheduledMicros(Step step, Instant loadStart) {
    return loadStart.toEpochMilli() * 1000 + step.scheduledNanos() / 1000;
  }

  /** Events are up to 0.5 s old; 0.5% of them are up to 3 minutes old. */
  static long drawEventMicros(long nowMicros, SplittableRandom random) {
    double maxDelayMicros = random.nextDouble() < 0.005 ? 180e6 : 0.5e6;
    return nowMicros - (long) (random.nextDouble() * maxDelayMicros);
  }

  /**
   * Draws the sender of each position, packed as carrier, region and vehicle. Separate short loops
   * let their cache misses overlap. One tracker sends 3% of all; it changes every 30 seconds.
   */
  long[] drawTrackers(int count, double elapsedSeconds, SplittableRandom random) {
    int hotVehicle = hash.getIndex((long) (elapsedSeconds / 30), 6, VEHICLE_COUNT);
    long[] trackers = new long[count];
    for (int row = 0; row < count; row++) {
      trackers[row] =
          random.nextDouble() < 0.03 ? hotVehicle : VEHICLES.getKey(random.nextDouble());
    }
    for (int row = 0; row < count; row++) {
      int vehicle = getTrackerVehicle(trackers[row]);
      trackers[row] |=
          ((long) vehicleCarriers[vehicle] << 40) | ((long) vehicleRegions[vehicle] << 32);
    }
    return trackers;
  }

  static int getTrackerVehicle(long tracker) {
    return (int) tracker;
  }

  static int getTrackerRegion(long tracker) {
    return (byte) (tracker >>> 32);
  }

  static int getTrackerCarrier(long tracker) {
    return (int) (tracker >>> 40);
  }

  /** Regions are cells of 5 by 6 degrees, in which every {@code key} drifts north-east. */
  double getLatitude(long key, int region, double elapsedSeconds) {
    int regionRow = region / 4;
    return 40 + regionRow * 5 + floorMod(hash.getUnit(key, 7) * 5 + elapsedSeconds * 2e-4, 5);
  }

  double getLongitude(long key, int region, double elapsedSeconds) {
    return region % 4 * 6 + floorMod(hash.getUnit(key, 8) * 6 + elapsedSeconds * 2e-4, 6);
  }

  int getVehicleRegion(int vehicle) {
    return vehicleRegions[vehicle];
  }

  /** A shipment passes through its stages {@link #STAGE_SECONDS} apart. */
  long getEventShipment(long eventId) {
    return FIRST_SHIPMENT_ID
        + eventId / SHIPMENT_STAGE_COUNT
        - eventId % SHIPMENT_STAGE_COUNT * shipmentsPerStage;
  }

  /** Every second shipment passes through customs. */
  long getCustomsShipment(long eventId) {
    return FIRST_SHIPMENT_ID
        + eventId / CUSTOMS_STAGE_COUNT * 2
        - (eventId % CUSTOMS_STAGE_COUNT + 3) * shipmentsPerStage;
  }

  int getShipmentVehicle(long shipment) {
    return hash.getIndex(shipment, 5, VEHICLE_COUNT);
  }

  int getShipmentCustomer(long shipment) {
    return CUSTOMERS.getKey(hash.getUnit(shipment, 12));
  }

  int getDepot(long key, int region) {
    return region * DEPOTS_PER_REGION + hash.getSkewedIndex(key, 13, DEPOTS_PER_REGION);
  }

  int getPort(long shipment, int region) {
    return region * PORTS_PER_REGION + hash.getSkewedIndex(shipment, 16, PORTS_PER_REGION);
  }

  double getWeightKilograms(long shipment) {
    return Math.pow(2000, hash.getUnit(shipment, 14));
  }

  long getPromisedMicros(long shipment, int stage, long nowMicros) {
    return nowMicros
        + (long) (((7 - stage) * STAGE_SECONDS - 5 + hash.getUnit(shipment, 11) * 50) * 1e6);
  }

  /** 2% of the shipments fail in their last stage. */
  boolean isFailed(long shipment, int stage) {
    return stage == SHIPMENT_STAGE_COUNT - 1 && hash.getUnit(shipment, 10) < 0.02;
  }

  /** 10% of the declarations are held, and half of those are never cleared. */
  boolean isHeld(long shipment, int customsStage) {
    double risk = hash.getUnit(shipment, 15);
    return (customsStage == 2 && risk < 0.1) || (customsStage == 3 && risk < 0.05);
  }

  static double floorMod(double value, double modulus) {
    return value - Math.floor(value / modulus) * modulus;
  }

  private void addStep(String table, boolean isCopy, int rowCount, long scheduledNanos) {
    steps.add(new Step(steps.size(), table, isCopy, rowCount, scheduledNanos));
  }
}
