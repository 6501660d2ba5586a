package io.termflow.benchmark.workload;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The rows of workloads/freight/schema.sql. */
record IntegerKeyRows(SeededHash hash, FreightTraffic traffic) implements FreightRows {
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
      IntStream.range(0, FreightTraffic.REGION_COUNT * FreightTraffic.PORTS_PER_REGION)
          .mapToObj(port -> "PORT" + port)
          .toArray(String[]::new);

  @Override
  public List<ReferenceTable> getReferenceTables() {
    return List.of(
        new ReferenceTable("vehicles", FreightTraffic.VEHICLE_COUNT),
        new ReferenceTable("customers", FreightTraffic.CUSTOMER_COUNT));
  }

  @Override
  public List<String> getEventTables() {
    return List.of("gps_events", "shipment_events", "customs_events");
  }

  @Override
  public List<String> getUpdatedTables() {
    return List.of("customers", "vehicles");
  }

  @Override
  public void writeReferenceRow(String table, int key, CsvBuffer output) {
    output.appendLong(key);
    if (table.equals("vehicles")) {
      output.appendText(VEHICLE_TYPES[getVehicleType(key)]);
      output.appendText(getVehicleType(key) == REEFER ? Integer.toString(4 + key % 6) : "");
    } else {
      output.appendText("Customer " + key);
      output.appendText(getTier(hash.getUnit(key, 4)));
    }
  }

  @Override
  public void writePosition(
      long eventId,
      long tracker,
      double elapsedSeconds,
      SplittableRandom random,
      CsvBuffer output) {
    int vehicle = FreightTraffic.getTrackerVehicle(tracker);
    int region = FreightTraffic.getTrackerRegion(tracker);
    output.appendLong(eventId);
    output.appendLong(vehicle);
    output.appendLong(FreightTraffic.getTrackerCarrier(tracker));
    output.appendLong(region);
    output.appendDecimal(
        traffic.getLatitude(vehicle, region, elapsedSeconds) + random.nextDouble() * 1e-3, 6);
    output.appendDecimal(
        traffic.getLongitude(vehicle, region, elapsedSeconds) + random.nextDouble() * 1e-3, 6);
    output.appendLong(
        random.nextDouble() < 0.2 ? 0 : (long) Math.clamp(random.nextGaussian(70, 22), 1, 180));
    output.appendLong(
        (long) FreightTraffic.floorMod(hash.getUnit(vehicle, 9) * 100 - elapsedSeconds / 20, 100));
    if (getVehicleType(vehicle) == REEFER) {
      output.appendLong(Math.round(random.nextGaussian(2, 2.5)));
    } else {
      output.appendNull();
    }
  }

  @Override
  public void writeShipmentEvent(long eventId, long nowMicros, CsvBuffer output) {
    int stage = (int) (eventId % FreightTraffic.SHIPMENT_STAGE_COUNT);
    long shipment = traffic.getEventShipment(eventId);
    int vehicle = traffic.getShipmentVehicle(shipment);
    int region = traffic.getVehicleRegion(vehicle);
    output.appendLong(eventId);
    output.appendLong(shipment);
    output.appendLong(traffic.getShipmentCustomer(shipment));
    output.appendLong(traffic.getDepot(shipment, region));
    output.appendLong(region);
    output.appendLong(vehicle);
    output.appendText(traffic.isFailed(shipment, stage) ? "exception" : SHIPMENT_STAGES[stage]);
    output.appendDecimal(traffic.getWeightKilograms(shipment), 2);
    output.appendTimestamp(traffic.getPromisedMicros(shipment, stage, nowMicros));
  }

  @Override
  public void writeCustomsEvent(long eventId, SplittableRandom random, CsvBuffer output) {
    int stage = (int) (eventId % FreightTraffic.CUSTOMS_STAGE_COUNT);
    long shipment = traffic.getCustomsShipment(eventId);
    int region = traffic.getVehicleRegion(traffic.getShipmentVehicle(shipment));
    output.appendLong(eventId);
    output.appendLong(shipment);
    output.appendLong(region);
    output.appendText(PORT_CODES[traffic.getPort(shipment, region)]);
    output.appendLong(1L + hash.getSkewedIndex(shipment, 17, 97));
    output.appendText(traffic.isHeld(shipment, stage) ? "held" : CUSTOMS_STAGES[stage]);
    if (stage < 2) {
      output.appendNull();
    } else {
      output.appendDecimal(Math.pow(50_000, hash.getUnit(shipment, 18)), 2);
    }
    output.appendLong((long) (random.nextExponential() * 900));
  }

  @Override
  public String createUpdate(String table, SplittableRandom random) {
    return table.equals("customers")
        ? "UPDATE customers SET tier = '"
            + getTier(random.nextDouble())
            + "' WHERE customer_id = "
            + FreightTraffic.CUSTOMERS.getKey(random.nextDouble())
        : "UPDATE vehicles SET vehicle_type = '"
            + VEHICLE_TYPES[random.nextInt(VEHICLE_TYPES.length)]
            + "' WHERE vehicle_id = "
            + random.nextInt(FreightTraffic.VEHICLE_COUNT);
  }

  private static String getTier(double unit) {
    return unit < 0.1 ? "gold" : unit < 0.3 ? "silver" : "standard";
  }

  private int getVehicleType(int vehicle) {
    return hash.getIndex(vehicle, 3, VEHICLE_TYPES.length);
  }
}
