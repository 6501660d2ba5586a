package io.termflow.benchmark.workload;

import java.util.List;
import java.util.SplittableRandom;

/** The rows of workloads/untuned/schema.sql, of about 150 CSV bytes each. */
record TextKeyRows(SeededHash hash, FreightTraffic traffic) implements FreightRows {
  /** A text key, which is a prefix and a number with leading zeros. */
  private record Code(String prefix, int digitCount) {
    void writeKey(long number, CsvBuffer output) {
      output.appendCode(prefix, number, digitCount);
    }

    String formatKey(long number) {
      var buffer = new CsvBuffer();
      writeKey(number, buffer);
      buffer.endRow();
      return buffer.getText().strip();
    }
  }

  private static final Code TRUCK = new Code("TRK-", 6);
  private static final Code CARRIER = new Code("CAR-", 4);
  private static final Code DRIVER = new Code("DRV-", 7);
  private static final Code SHIPPER = new Code("SHP-", 6);
  private static final Code DEPOT = new Code("DEP-", 3);
  private static final Code CONSIGNMENT = new Code("CN", 10);
  private static final Code DECLARATION = new Code("MRN-EU", 10);
  private static final Code CROSSING = new Code("BCP-", 2);
  private static final Code BROKER = new Code("BRK-", 3);
  private static final Code COMMODITY = new Code("HS", 4);
  private static final String[] REGIONS = {
    "rhineland",
    "benelux",
    "bavaria",
    "lombardy",
    "catalonia",
    "silesia",
    "bohemia",
    "provence",
    "jutland",
    "tyrol",
    "andalusia",
    "scania"
  };
  private static final String[] COUNTRIES = {
    "DE", "PL", "NL", "FR", "IT", "ES", "CZ", "TR", "GB", "CH", "NO", "CN", "US", "UA"
  };
  private static final String[] BODY_TYPES = {"reefer", "curtain", "box", "tanker", "flatbed"};
  private static final String[] CONTRACTS = {"spot", "annual", "dedicated"};
  private static final String[] SEGMENTS = {
    "retail", "industry", "grocery", "pharma", "key_account"
  };
  private static final String[] SERVICE_LEVELS = {"economy", "standard", "express"};
  private static final String[] ROAD_CLASSES = {"motorway", "primary", "rural", "urban"};
  private static final int[] SPEED_LIMITS = {90, 80, 70, 50};
  private static final int[] TARIFF_BOUNDS = {0, 5, 30, 100, 300, 1000, 100_000};
  private static final String[] FIRMWARE_VERSIONS = {
    "4.12.3", "4.11.0", "5.0.1", "3.9.14", "5.1.0"
  };
  private static final String[] FAULT_FAMILIES = {"P0", "P2", "C1", "U0"};
  private static final String[] CONSIGNMENT_STAGES = {
    "booked",
    "collected",
    "arrived",
    "sorted",
    "departed",
    "in_transit",
    "out_for_delivery",
    "delivered"
  };
  private static final String[] BORDER_STAGES = {"lodged", "checked", "assessed", "released"};
  private static final String[] REMARKS = {
    "Missing commercial invoice",
    "Physical inspection ordered",
    "missing origin certificate",
    "Valuation query",
    "Seal damaged"
  };

  @Override
  public List<ReferenceTable> getReferenceTables() {
    return List.of(
        new ReferenceTable("trucks", FreightTraffic.VEHICLE_COUNT),
        new ReferenceTable("carriers", FreightTraffic.CARRIER_COUNT),
        new ReferenceTable("shippers", FreightTraffic.CUSTOMER_COUNT),
        new ReferenceTable("depots", REGIONS.length * FreightTraffic.DEPOTS_PER_REGION),
        new ReferenceTable("speed_limits", ROAD_CLASSES.length),
        new ReferenceTable("tariffs", TARIFF_BOUNDS.length - 1));
  }

  @Override
  public List<String> getEventTables() {
    return List.of("telemetry", "consignment_events", "border_events");
  }

  @Override
  public List<String> getUpdatedTables() {
    return List.of("trucks", "shippers", "carriers");
  }

  @Override
  public void writeReferenceRow(String table, int key, CsvBuffer output) {
    switch (table) {
      case "trucks" -> writeTruck(key, output);
      case "carriers" -> {
        CARRIER.writeKey(key, output);
        output.appendText("Carrier " + key + " Transport");
        output.appendText(selectSkewed(COUNTRIES, key, 20));
        output.appendText(selectSkewed(CONTRACTS, key, 21));
      }
      case "shippers" -> {
        SHIPPER.writeKey(key, output);
        output.appendText("Shipper " + key + " Trading");
        output.appendText(selectSkewed(SEGMENTS, key, 22));
        output.appendDecimal(2_000 * Math.pow(100, hash.getUnit(key, 23)), 2);
      }
      case "depots" -> {
        int region = key / FreightTraffic.DEPOTS_PER_REGION;
        DEPOT.writeKey(key, output);
        output.appendText(REGIONS[region]);
        output.appendLong(4L + hash.getIndex(key, 24, 60));
        output.appendDecimal(traffic.getLatitude(-1L - key, region, 0), 6);
        output.appendDecimal(traffic.getLongitude(-1L - key, region, 0), 6);
      }
      case "speed_limits" -> {
        output.appendText(ROAD_CLASSES[key]);
        output.appendLong(SPEED_LIMITS[key]);
      }
      default -> {
        output.appendText("from " + TARIFF_BOUNDS[key] + " kg");
        output.appendLong(TARIFF_BOUNDS[key]);
        output.appendLong(TARIFF_BOUNDS[key + 1]);
        output.appendDecimal(1.5 / (key + 1), 3);
      }
    }
  }

  private void writeTruck(int truck, CsvBuffer output) {
    TRUCK.writeKey(truck, output);
    DEPOT.writeKey(traffic.getDepot(truck, traffic.getVehicleRegion(truck)), output);
    output.appendText(BODY_TYPES[getBodyType(truck)]);
    output.appendLong(3_500L + 500L * hash.getIndex(truck, 25, 42));
    if (isReefer(truck)) {
      output.appendDecimal(6 + truck % 8 * 0.5, 1);
    } else {
      output.appendNull();
    }
    output.appendText(Boolean.toString(hash.getUnit(truck, 26) < 0.97));
  }

  /** A truck changes its road every 40 s, and its driver every 10 minutes. */
  @Override
  public void writePosition(
      long eventId,
      long tracker,
      double elapsedSeconds,
      SplittableRandom random,
      CsvBuffer output) {
    int truck = FreightTraffic.getTrackerVehicle(tracker);
    int region = FreightTraffic.getTrackerRegion(tracker);
    double phase = hash.getUnit(truck, 27);
    int road =
        hash.getSkewedIndex(
            truck + ((long) (phase + elapsedSeconds / 40) << 20), 28, ROAD_CLASSES.length);
    double activity = random.nextDouble();
    output.appendLong(eventId);
    TRUCK.writeKey(truck, output);
    CARRIER.writeKey(FreightTraffic.getTrackerCarrier(tracker), output);
    DRIVER.writeKey(
        hash.getIndex(truck + ((long) (phase + elapsedSeconds / 600) << 20), 29, 2_000_000),
        output);
    output.appendText(REGIONS[region]);
    output.appendText(ROAD_CLASSES[road]);
    output.appendDecimal(traffic.getLatitude(truck, region, elapsedSeconds) + activity * 1e-3, 6);
    output.appendDecimal(
        traffic.getLongitude(truck, region, elapsedSeconds) + random.nextDouble() * 1e-3, 6);
    output.appendLong(
        activity < 0.2
            ? 0
            : (long) Math.clamp(random.nextGaussian(SPEED_LIMITS[road] - 10, 16), 1, 180));
    output.appendLong(random.nextInt(360));
    output.appendDecimal(
        FreightTraffic.floorMod(hash.getUnit(truck, 9) * 600 - elapsedSeconds / 10, 600)
            + random.nextDouble(2),
        1);
    output.appendDecimal(hash.getUnit(truck, 30) * 900_000 + elapsedSeconds / 50, 2);
    if (isReefer(truck)) {
      output.appendDecimal(Math.abs(random.nextGaussian(4, 1.8)), 1);
    } else {
      output.appendNull();
    }
    output.appendText(activity < 0.07 ? "off" : activity < 0.2 ? "idling" : "driving");
    output.appendText(selectSkewed(FIRMWARE_VERSIONS, truck, 31));
    if (random.nextDouble() < 0.005) {
      output.appendCode(
          selectSkewed(FAULT_FAMILIES, eventId, 32), hash.getSkewedIndex(eventId, 33, 30), 3);
    } else {
      output.appendNull();
    }
  }

  @Override
  public void writeShipmentEvent(long eventId, long nowMicros, CsvBuffer output) {
    int stage = (int) (eventId % FreightTraffic.SHIPMENT_STAGE_COUNT);
    long consignment = traffic.getEventShipment(eventId);
    int truck = traffic.getShipmentVehicle(consignment);
    int region = traffic.getVehicleRegion(truck);
    int serviceLevel = hash.getSkewedIndex(consignment, 35, SERVICE_LEVELS.length);
    double weight = traffic.getWeightKilograms(consignment);
    output.appendLong(eventId);
    CONSIGNMENT.writeKey(consignment, output);
    SHIPPER.writeKey(traffic.getShipmentCustomer(consignment), output);
    TRUCK.writeKey(truck, output);
    DEPOT.writeKey(traffic.getDepot(consignment, region), output);
    output.appendText(REGIONS[region]);
    output.appendText(REGIONS[FreightTraffic.REGIONS.getKey(hash.getUnit(consignment, 34))]);
    output.appendText(SERVICE_LEVELS[serviceLevel]);
    output.appendText(traffic.isFailed(consignment, stage) ? "failed" : CONSIGNMENT_STAGES[stage]);
    output.appendDecimal(weight, 2);
    output.appendDecimal(
        (6 + weight * (0.2 + 0.2 * hash.getUnit(consignment, 36))) * (1 + 0.4 * serviceLevel), 2);
    output.appendTimestamp(traffic.getPromisedMicros(consignment, stage, nowMicros));
  }

  @Override
  public void writeCustomsEvent(long eventId, SplittableRandom random, CsvBuffer output) {
    int stage = (int) (eventId % FreightTraffic.CUSTOMS_STAGE_COUNT);
    long consignment = traffic.getCustomsShipment(eventId);
    int region = traffic.getVehicleRegion(traffic.getShipmentVehicle(consignment));
    boolean isHeld = traffic.isHeld(consignment, stage);
    double declaredValue = 20 * Math.pow(10_000, hash.getUnit(consignment, 18));
    output.appendLong(eventId);
    DECLARATION.writeKey(consignment, output);
    CONSIGNMENT.writeKey(consignment, output);
    output.appendText(REGIONS[region]);
    CROSSING.writeKey(traffic.getPort(consignment, region), output);
    BROKER.writeKey(hash.getSkewedIndex(consignment, 37, 400), output);
    COMMODITY.writeKey(100 + 8L * hash.getSkewedIndex(consignment, 38, 1_200), output);
    output.appendText(selectSkewed(COUNTRIES, consignment, 39));
    output.appendText(isHeld ? "held" : BORDER_STAGES[stage]);
    output.appendDecimal(declaredValue, 2);
    if (stage < 2) {
      output.appendNull();
    } else {
      output.appendDecimal(declaredValue * 0.15 * hash.getUnit(consignment, 40), 2);
    }
    output.appendLong((long) (random.nextExponential() * 900));
    output.appendText(isHeld ? selectSkewed(REMARKS, consignment, 41) : "");
  }

  @Override
  public String createUpdate(String table, SplittableRandom random) {
    return switch (table) {
      case "trucks" ->
          "UPDATE trucks SET is_active = %s, body_type = '%s' WHERE truck_code = '%s'"
              .formatted(
                  random.nextDouble() < 0.9,
                  BODY_TYPES[random.nextInt(BODY_TYPES.length)],
                  TRUCK.formatKey(random.nextInt(FreightTraffic.VEHICLE_COUNT)));
      case "shippers" ->
          "UPDATE shippers SET segment = '%s' WHERE shipper_code = '%s'"
              .formatted(
                  SEGMENTS[random.nextInt(SEGMENTS.length)],
                  SHIPPER.formatKey(FreightTraffic.CUSTOMERS.getKey(random.nextDouble())));
      default ->
          "UPDATE carriers SET contract = '%s' WHERE carrier_code = '%s'"
              .formatted(
                  CONTRACTS[random.nextInt(CONTRACTS.length)],
                  CARRIER.formatKey(random.nextInt(FreightTraffic.CARRIER_COUNT)));
    };
  }

  private String selectSkewed(String[] values, long key, int attribute) {
    return values[hash.getSkewedIndex(key, attribute, values.length)];
  }

  private int getBodyType(int truck) {
    return hash.getIndex(truck, 3, BODY_TYPES.length);
  }

  private boolean isReefer(int truck) {
    return getBodyType(truck) == 0;
  }
}
