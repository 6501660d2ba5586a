package io.termflow.core.budget;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.TermflowException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ByteSizesTest {
  @ParameterizedTest
  @CsvSource({"512m, 512MB", "8GB, 8GB", "1.5 TiB, 1536GB", "1024kB, 1MB"})
  void readsBinaryUnits(String text, String expected) {
    assertEquals(expected, ByteSizes.formatSize(ByteSizes.parseSize("size", text, 1 << 20)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "4096", "-1g", "1k", "1e3g", "999999999t", "8 gigs"})
  void refusesOtherText(String text) {
    assertThrows(TermflowException.class, () -> ByteSizes.parseSize("size", text, 1 << 20));
  }
}
