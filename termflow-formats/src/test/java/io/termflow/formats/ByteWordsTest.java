package io.termflow.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import org.junit.jupiter.api.Test;

final class ByteWordsTest {
  @Test
  void everyByteIsClassifiedWhateverItsNeighbors() {
    var random = new Random(1);
    byte[] data = new byte[Long.BYTES];
    for (int trial = 0; trial < 20_000; trial++) {
      random.nextBytes(data);
      long word = ByteWords.readWord(data, 0);
      for (int index = 0; index < data.length; index++) {
        int value = data[index] & 0xFF;
        int shift = Byte.SIZE * index;
        assertEquals(value == 0 ? 0x80 : 0, (PlainLines.findZeroBytes(word) >>> shift) & 0xFF);
        assertEquals(
            value < ' ' ? 0x80 : 0, (ByteWords.findBytesBelow(word, ' ') >>> shift) & 0xFF);
        assertEquals(
            value < '0' || value > '9' ? 0x80 : 0,
            (ByteWords.findNonDigits(word) >>> shift) & 0xFF);
      }
    }
  }
}
