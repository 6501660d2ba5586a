package io.termflow.benchmark.workload;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The freight events. A round is one COPY into each event table, with 80% GPS, 16% shipment and 4%
 * customs rows. A payload depends only on the seed, the rate, the step and the start time.
 */
public final class FreightGenerator implements StepSource {
  private static final int VEHICLE_COUNT = 200_000;
  private static final int CUSTOMER_COUNT = 100_000;
  private static final int DEPOTS_PER_REGION = 50;
  private static final int PORTS_PER_REGION = 7;
  private static final int STAGE_SECONDS = 5;
  private static final int ROUNDS_PER_UPDATE = 20;
  private static final long FIRST_SHIPMENT_ID = 1_000_000_000;
  private static final String[] SHIPMENT_STAGES = {
    "created",
    "picked_up",
    "at_depot",
    "in_transit",
    "at_border",
    "at_depot",
    "out_for_delivery",
    "delivered"
  };
  private static final String[] CUSTOMS_STAGES = {"submitted", "inspected", "assessed", "cleared"};
  private static final String[] VEHICLE_TYPES = {"van", "rigid", "articulated", "tanker", "reefer"};
  private static final int REEFER = 4;
  private static final String[] PORT_CODES =
      IntStream.range(0, 12 * PORTS_PER_REGION)
          .mapToObj(port -> "PORT" + port)
          .toArray(String[]::new);
  private static final ZipfDistribution VEHICLES = new ZipfDistribution(VEHICLE_COUNT, 0.5);
  private static final ZipfDistribution CARRIERS = new ZipfDistribution(2_000, 1.1);
  private static final ZipfDistribution CUSTOMERS = new ZipfDistribution(CUSTOMER_COUNT, 1.0);
  private static final ZipfDistribution REGIONS = new ZipfDistribution(12, 0.7);

  private final long seed;
  private final int eventsPerSecond;
  private final int rowsPerRound;
  private final long shipmentsPerStage;
  private final byte[] vehicleRegions = new byte[VEHICLE_COUNT];
  private final short[] vehicleCarriers = new short[VEHICLE_COUNT];
  private final List<Step> steps = new ArrayList<>();

  public FreightGenerator(long seed, int eventsPerSecond, int seconds) {
    this(seed, eventsPerSecond, seconds, 0);
  }

  /**
   * During the first {@code rampSeconds}, rounds are left out, so that the rate rises from a tenth.
   */
  public FreightGenerator(long seed, int eventsPerSecond, int seconds, double rampSeconds) {
    this.seed = seed;
    this.eventsPerSecond = eventsPerSecond;
    // Below 200,000 events per second, rounds shrink so that there are still 20 per second.
    rowsPerRound = Math.clamp(eventsPerSecond / 20 / 200 * 200L, 200, 10_000);
    shipmentsPerStage =
        eventsPerSecond * 16L / 100 / SHIPMENT_STAGES.length * STAGE_SECONDS / 2 * 2;
    for (int vehicle = 0; vehicle < VEHICLE_COUNT; vehicle++) {
      vehicleRegions[vehicle] = (byte) REGIONS.getKey(hashToUnit(vehicle, 1));
      vehicleCarriers[vehicle] = (short) CARRIERS.getKey(hashToUnit(vehicle, 2));
    }
    addStep("vehicles", true, VEHICLE_COUNT, Step.BEFORE_LOAD);
    addStep("customers", true, CUSTOMER_COUNT, Step.BEFORE_LOAD);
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
      addStep("gps_events", true, rowsPerRound * 80 / 100, scheduledNanos);
      addStep("shipment_events", true, rowsPerRound * 16 / 100, scheduledNanos);
      addStep("customs_events", true, rowsPerRound * 4 / 100, scheduledNanos);
      if (round % ROUNDS_PER_UPDATE == ROUNDS_PER_UPDATE - 1) {
        addStep("customers", false, 1, scheduledNanos);
        addStep("vehicles", false, 1, scheduledNanos);
      }
    }
  }

  @Override
  public List<Step> getSteps() {
    return steps;
  }

  @Override
  public boolean hasIndependentStatements() {
    return true;
  }

  @Override
  public void writePayload(Step step, Instant loadStart, CsvBuffer output) {
    output.clear();
    var random = new SplittableRandom(hashKey(step.index(), 0));
    double elapsedSeconds = step.scheduledNanos() / 1e9;
    long firstId = Math.round(elapsedSeconds * eventsPerSecond / rowsPerRound) * step.rowCount();
    long nowMicros = loadStart.toEpochMilli() * 1000 + step.scheduledNanos() / 1000;
    if (!step.isCopy()) {
      output.appendRaw(createUpdate(step.table(), random).getBytes(StandardCharsets.UTF_8));
      return;
    }
    long[] trackers =
        drawTrackers(
            step.table().equals("gps_events") ? step.rowCount() : 0, elapsedSeconds, random);
    for (int row = 0; row < step.rowCount(); row++) {
      switch (step.table()) {
        case "gps_events" ->
            writePing(firstId + row, trackers[row], elapsedSeconds, random, output);
        case "shipment_events" -> writeShipmentEvent(firstId + row, nowMicros, output);
        case "customs_events" -> writeCustomsEvent(firstId + row, random, output);
        case "vehicles" -> writeVehicle(row, output);
        default -> writeCustomer(row, output);
      }
      if (!step.isBeforeLoad()) {
        // Events are up to 0.5 s old; 0.5% of them are up to 3 minutes old.
        double maxDelayMicros = random.nextDouble() < 0.005 ? 180e6 : 0.5e6;
        output.appendTimestamp(nowMicros - (long) (random.nextDouble() * maxDelayMicros));
      }
      output.endRow();
    }
  }

  private void writeVehicle(int vehicle, CsvBuffer output) {
    output.appendLong(vehicle);
    output.appendText(VEHICLE_TYPES[getVehicleType(vehicle)]);
    output.appendText(getVehicleType(vehicle) == REEFER ? Integer.toString(4 + vehicle % 6) : "");
  }

  private void writeCustomer(int customer, CsvBuffer output) {
    output.appendLong(customer);
    output.appendText("Customer " + customer);
    output.appendText(getTier(hashToUnit(customer, 4)));
  }

  /**
   * Draws the sender of each ping, packed as carrier, region and vehicle. Separate short loops let
   * their cache misses overlap. One tracker sends 3% of all pings; it changes every 30 seconds.
   */
  private long[] drawTrackers(int count, double elapsedSeconds, SplittableRandom random) {
    int hotVehicle = (int) (hashToUnit((long) (elapsedSeconds / 30), 6) * VEHICLE_COUNT);
    long[] trackers = new long[count];
    for (int row = 0; row < count; row++) {
      trackers[row] =
          random.nextDouble() < 0.03 ? hotVehicle : VEHICLES.getKey(random.nextDouble());
    }
    for (int row = 0; row < count; row++) {
      int vehicle = (int) trackers[row];
      trackers[row] |=
          ((long) vehicleCarriers[vehicle] << 40) | ((long) vehicleRegions[vehicle] << 32);
    }
    return trackers;
  }

  private void writePing(
      long pingId, long tracker, double elapsedSeconds, SplittableRandom random, CsvBuffer output) {
    int vehicle = (int) tracker;
    int region = (byte) (tracker >>> 32);
    int regionRow = region / 4;
    double drift = elapsedSeconds * 2e-4;
    output.appendLong(pingId);
    output.appendLong(vehicle);
    output.appendLong(tracker >>> 40);
    output.appendLong(region);
    output.appendDecimal(
        40
            + regionRow * 5
            + floorMod(hashToUnit(vehicle, 7) * 5 + drift, 5)
            + random.nextDouble() * 1e-3,
        6);
    output.appendDecimal(
        region % 4 * 6
            + floorMod(hashToUnit(vehicle, 8) * 6 + drift, 6)
            + random.nextDouble() * 1e-3,
        6);
    output.appendLong(
        random.nextDouble() < 0.2 ? 0 : (long) Math.clamp(random.nextGaussian(70, 22), 1, 180));
    output.appendLong((long) floorMod(hashToUnit(vehicle, 9) * 100 - elapsedSeconds / 20, 100));
    if (getVehicleType(vehicle) == REEFER) {
      output.appendLong(Math.round(random.nextGaussian(2, 2.5)));
    } else {
      output.appendNull();
    }
  }

  /** A shipment passes through 8 stages, STAGE_SECONDS apart; 2% end in an exception. */
  private void writeShipmentEvent(long eventId, long nowMicros, CsvBuffer output) {
    int stage = (int) (eventId % 8);
    long shipment = FIRST_SHIPMENT_ID + eventId / 8 - stage * shipmentsPerStage;
    int vehicle = getShipmentVehicle(shipment);
    int region = vehicleRegions[vehicle];
    output.appendLong(eventId);
    output.appendLong(shipment);
    output.appendLong(CUSTOMERS.getKey(hashToUnit(shipment, 12)));
    output.appendLong(
        (long) region * DEPOTS_PER_REGION + getSkewedIndex(shipment, 13, DEPOTS_PER_REGION));
    output.appendLong(region);
    output.appendLong(vehicle);
    output.appendText(
        stage == 7 && hashToUnit(shipment, 10) < 0.02 ? "exception" : SHIPMENT_STAGES[stage]);
    output.appendDecimal(Math.pow(2000, hashToUnit(shipment, 14)), 2);
    output.appendTimestamp(
        nowMicros
            + (long) (((7 - stage) * STAGE_SECONDS - 5 + hashToUnit(shipment, 11) * 50) * 1e6));
  }

  /**
   * Every second shipment passes through 4 customs stages; 10% are held, and half of those are
   * never cleared.
   */
  private void writeCustomsEvent(long eventId, SplittableRandom random, CsvBuffer output) {
    int stage = (int) (eventId % 4);
    long shipment = FIRST_SHIPMENT_ID + eventId / 4 * 2 - (stage + 3) * shipmentsPerStage;
    int region = vehicleRegions[getShipmentVehicle(shipment)];
    double risk = hashToUnit(shipment, 15);
    output.appendLong(eventId);
    output.appendLong(shipment);
    output.appendLong(region);
    output.appendText(
        PORT_CODES[region * PORTS_PER_REGION + getSkewedIndex(shipment, 16, PORTS_PER_REGION)]);
    output.appendLong(1L + getSkewedIndex(shipment, 17, 97));
    output.appendText(
        (stage == 2 && risk < 0.1) || (stage == 3 && risk < 0.05) ? "held" : CUSTOMS_STAGES[stage]);
    if (stage < 2) {
      output.appendNull();
    } else {
      output.appendDecimal(Math.pow(50_000, hashToUnit(shipment, 18)), 2);
    }
    output.appendLong((long) (random.nextExponential() * 900));
  }

  private static String createUpdate(String table, SplittableRandom random) {
    return table.equals("customers")
        ? "UPDATE customers SET tier = '"
            + getTier(random.nextDouble())
            + "' WHERE customer_id = "
            + CUSTOMERS.getKey(random.nextDouble())
        : "UPDATE vehicles SET vehicle_type = '"
            + VEHICLE_TYPES[random.nextInt(VEHICLE_TYPES.length)]
            + "' WHERE vehicle_id = "
            + random.nextInt(VEHICLE_COUNT);
  }

  private void addStep(String table, boolean isCopy, int rowCount, long scheduledNanos) {
    steps.add(new Step(steps.size(), table, isCopy, rowCount, scheduledNanos));
  }

  private static String getTier(double unit) {
    return unit < 0.1 ? "gold" : unit < 0.3 ? "silver" : "standard";
  }

  private int getVehicleType(int vehicle) {
    return (int) (hashToUnit(vehicle, 3) * VEHICLE_TYPES.length);
  }

  private int getShipmentVehicle(long shipment) {
    return (int) (hashToUnit(shipment, 5) * VEHICLE_COUNT);
  }

  private int getSkewedIndex(long key, int attribute, int count) {
    double unit = hashToUnit(key, attribute);
    return (int) (unit * unit * count);
  }

  /** Returns a fixed uniform value in [0, 1) for one attribute of {@code key}. */
  private double hashToUnit(long key, int attribute) {
    return (hashKey(key, attribute) >>> 11) * 0x1.0p-53;
  }

  /** The SplitMix64 finalizer. */
  private long hashKey(long key, int attribute) {
    long value = (key + (seed * 100 + attribute) * 0x51ED27) * 0x9E3779B97F4A7C15L;
    value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    return (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
  }

  private static double floorMod(double value, double modulus) {
    return value - Math.floor(value / modulus) * modulus;
  }
}
