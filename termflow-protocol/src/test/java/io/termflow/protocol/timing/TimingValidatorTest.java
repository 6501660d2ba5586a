package io.termflow.protocol.timing;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.TermflowException;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimingValidatorTest {
  private final Properties properties = new Properties();

  @Test
  void defaultsAndConsistentValuesAreAccepted() {
    assertDoesNotThrow(() -> TimingValidator.validateProperties(properties));
    properties.setProperty("termflow.timing.probe.round.trip.ms", "900");
    properties.setProperty("termflow.timing.link.timeout.ms", "4500");
    assertDoesNotThrow(() -> TimingValidator.validateProperties(properties));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "termflow.timing.tock.ms | 25 | is not a known setting",
        "termflow.timing.tick.ms | 1s | is \"1s\", but must be between 1 and 3600000",
        "termflow.timing.tick.ms | 0 | is \"0\", but must be between 1 and 3600000",
        "termflow.timing.max.quarantine.ms | 10 | is 10, but must be at least 30000 because termflow.timing.first.quarantine.ms is 30000"
      })
  void invalidPropertyIsNamed(String name, String value, String expectedCause) {
    properties.setProperty(name, value);
    assertEquals(
        name + " " + expectedCause,
        assertThrows(TermflowException.class, () -> TimingValidator.validateProperties(properties))
            .getMessage());
  }
}
