package io.termflow.dataflow.value;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DigitWordsTest {
  @Test
  void agreesWithBigDecimalRegardlessOfAdjacentBytes() {
    Random random = new Random(1);
    String alphabet = "01234567890123456789012345678901234567899..-/: é";
    for (int trial = 0; trial < 200_000; trial++) {
      StringBuilder characters = new StringBuilder();
      random
          .ints(32, 0, alphabet.length())
          .forEach(index -> characters.append(alphabet.charAt(index)));
      byte[] source = characters.toString().getBytes(StandardCharsets.ISO_8859_1);
      int end = 2 + random.nextInt(19);
      String text = characters.substring(2, end);
      assertEquals(
          text.matches("\\d{1,16}") ? Long.parseLong(text) : DigitWords.NO_VALUE,
          DigitWords.parseInteger(source, 2, end),
          text);
      long decimal = DigitWords.parseDecimal(source, 2, end);
      assertEquals(
          text.matches("\\d{1,7}\\.\\d+") && text.length() <= 16 ? new BigDecimal(text) : null,
          decimal == DigitWords.NO_VALUE
              ? null
              : BigDecimal.valueOf(DigitWords.getUnscaled(decimal), DigitWords.getScale(decimal)),
          text);
    }
  }
}
