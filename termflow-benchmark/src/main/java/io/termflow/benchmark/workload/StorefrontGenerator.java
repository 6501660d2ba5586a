package io.termflow.benchmark.workload;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Page views and purchases of online shops. Every key is text, one tenant has 80% of the rows, and
 * four in five page views begin a session. Size 1 has 3 million events and 300,000 users.
 */
public final class StorefrontGenerator implements StepSource {
  private static final int ROUNDS_PER_SIZE = 300;
  private static final int VIEWS_PER_ROUND = 9_500;
  private static final int PURCHASES_PER_ROUND = 500;
  private static final int TENANT_COUNT = 200;
  private static final int PRODUCT_COUNT = 20_000;
  private static final long ROUND_NANOS = 50_000_000;
  private static final String[] PLANS = {"free", "team", "enterprise"};
  private static final String[] SECTIONS = {"home", "search", "item", "cart", "help"};
  private static final String[] COUNTRIES = {"US", "DE", "IN", "BR", "JP", "NG", "FR", ""};
  private static final ZipfDistribution PAGES = new ZipfDistribution(50_000, 1.0);

  private final long seed;
  private final int userCount;
  private final List<Step> steps = new ArrayList<>();

  public StorefrontGenerator(long seed, int size) {
    this.seed = seed;
    userCount = 300_000 * size;
    steps.add(new Step(0, "tenants", true, TENANT_COUNT, Step.BEFORE_LOAD));
    steps.add(new Step(1, "products", true, PRODUCT_COUNT, Step.BEFORE_LOAD));
    for (long round = 0; round < (long) ROUNDS_PER_SIZE * size; round++) {
      steps.add(new Step(steps.size(), "page_views", true, VIEWS_PER_ROUND, round * ROUND_NANOS));
      steps.add(
          new Step(steps.size(), "purchases", true, PURCHASES_PER_ROUND, round * ROUND_NANOS));
      if (round % 100 == 99) {
        steps.add(new Step(steps.size(), "tenants", false, 1, round * ROUND_NANOS));
      }
    }
  }

  @Override
  public List<Step> getSteps() {
    return steps;
  }

  @Override
  public void writePayload(Step step, Instant loadStart, CsvBuffer output) {
    output.clear();
    long round = step.scheduledNanos() / ROUND_NANOS;
    if (!step.isCopy()) {
      output.appendRaw(
          ("UPDATE tenants SET plan = '"
                  + PLANS[(int) ((round + 1) % PLANS.length)]
                  + "' WHERE tenant = 'shop-0'")
              .getBytes(StandardCharsets.UTF_8));
      return;
    }
    var random = new SplittableRandom(seed * 1_000_000_007L + step.index());
    for (int row = 0; row < step.rowCount(); row++) {
      long latestSession = round * VIEWS_PER_ROUND + row;
      long earlierSession = Math.max(0, latestSession - random.nextInt(500_000));
      switch (step.table()) {
        case "tenants" -> {
          output.appendText("shop-" + row);
          output.appendText(PLANS[row % PLANS.length]);
        }
        case "products" -> {
          output.appendText("sku-" + row);
          output.appendText("category-" + row % 40);
        }
        case "page_views" -> {
          writeSession(random.nextInt(5) == 0 ? earlierSession : latestSession, output);
          int page = PAGES.getKey(random.nextDouble());
          output.appendText("/" + SECTIONS[page % SECTIONS.length] + "/" + page);
          output.appendText(COUNTRIES[random.nextInt(COUNTRIES.length)]);
          output.appendLong((long) (random.nextExponential() * 800));
        }
        default -> {
          writeSession(earlierSession, output);
          // Some products are missing from the reference data.
          output.appendText("sku-" + random.nextInt(PRODUCT_COUNT + 200));
          output.appendDecimal(Math.pow(500, random.nextDouble()), 2);
        }
      }
      if (!step.isBeforeLoad()) {
        output.appendTimestamp(
            loadStart.toEpochMilli() * 1000 + step.scheduledNanos() / 1000 + row);
      }
      output.endRow();
    }
  }

  /** Writes the tenant, id and user, which depend only on {@code session}. */
  private void writeSession(long session, CsvBuffer output) {
    var random = new SplittableRandom(seed * 1_000_000_007L - session);
    output.appendText("shop-" + (random.nextInt(5) == 0 ? random.nextInt(1, TENANT_COUNT) : 0));
    output.appendText(HexFormat.of().toHexDigits(random.nextLong()));
    output.appendText("user-" + random.nextInt(userCount));
  }
}
