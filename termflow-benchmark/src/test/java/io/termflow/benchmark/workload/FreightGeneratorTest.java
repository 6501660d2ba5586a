package io.termflow.benchmark.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FreightGeneratorTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void payloadDependsOnlyOnSeedAndStep() {
    var generator = new FreightGenerator(7, 200_000, 2);
    Step step = generator.getSteps().get(20);
    String first = generateText(generator, step);
    generateText(generator, generator.getSteps().get(5));
    assertEquals(first, generateText(generator, step));
    assertEquals(first, generateText(new FreightGenerator(7, 200_000, 60), step));
    assertNotEquals(first, generateText(new FreightGenerator(8, 200_000, 2), step));
  }

  @Test
  void pingsHaveTheStatedDistribution() {
    var generator = new FreightGenerator(7, 200_000, 1);
    List<String[]> rows =
        generator.getSteps().stream()
            .filter(step -> step.table().equals("gps_events"))
            .flatMap(step -> generateText(generator, step).lines())
            .map(line -> line.split(",", -1))
            .toList();
    assertEquals(
        LongStream.range(0, 160_000).boxed().toList(),
        rows.stream().map(row -> Long.parseLong(row[0])).toList());
    double hottestCount =
        Collections.max(
            rows.stream()
                .collect(Collectors.groupingBy(row -> row[1], Collectors.counting()))
                .values());
    assertEquals(0.03, hottestCount / rows.size(), 0.003);
    assertEquals(0.2, rows.stream().filter(row -> row[6].equals("0")).count() / 160_000.0, 0.01);
    List<Instant> times =
        rows.stream().map(row -> Instant.parse(row[9].replace(' ', 'T'))).toList();
    assertEquals(
        0.005,
        times.stream().filter(time -> time.isBefore(START.minusSeconds(1))).count() / 160_000.0,
        0.001);
    assertTrue(
        times.stream()
            .allMatch(
                time ->
                    time.isAfter(START.minusSeconds(181)) && time.isBefore(START.plusSeconds(1))));
  }

  @Test
  void zipfKeysFollowTheirWeights() {
    var distribution = new ZipfDistribution(3, 1.0);
    assertEquals(
        List.of(0, 0, 1, 1, 2, 2),
        Stream.of(0.0, 0.54, 0.55, 0.81, 0.82, 0.999999).map(distribution::getKey).toList());
  }

  @Test
  void numbersAreFormattedAsTheJdkDoes() {
    var random = new SplittableRandom(1);
    var buffer = new CsvBuffer();
    for (int index = 0; index < 100_000; index++) {
      long value = random.nextLong() >> random.nextInt(1, 64);
      int cents = random.nextInt(10_000_000);
      buffer.clear();
      buffer.appendLong(value);
      buffer.appendDecimal(Math.max(0, cents / 100.0 - 0.004), 2);
      assertEquals(value + "," + BigDecimal.valueOf(cents, 2) + ",", buffer.getText());
    }
  }

  private static String generateText(FreightGenerator generator, Step step) {
    var buffer = new CsvBuffer();
    generator.writePayload(step, START, buffer);
    return buffer.getText();
  }
}
