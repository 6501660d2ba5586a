package io.termflow.simulation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FileContentTest {
  @Test
  void randomWritesAndTruncationsMatchAnArray() {
    Random random = new Random(1);
    FileContent content = new FileContent();
    byte[] expected = {};
    for (int step = 0; step < 10_000; step++) {
      int position = random.nextInt(expected.length + 10);
      if (random.nextInt(20) == 0) {
        content.truncate(position);
        expected = Arrays.copyOf(expected, Math.min(position, expected.length));
      } else {
        byte[] bytes = new byte[random.nextInt(30)];
        random.nextBytes(bytes);
        content.writeBytes(position, bytes);
        expected = Arrays.copyOf(expected, Math.max(position + bytes.length, expected.length));
        System.arraycopy(bytes, 0, expected, position, bytes.length);
      }
      int start = random.nextInt(expected.length + 1);
      int end = random.nextInt(start, expected.length + 1);
      assertEquals(expected.length, content.getLength());
      assertArrayEquals(
          Arrays.copyOfRange(expected, start, end), content.readBytes(start, end - start));
    }
  }
}
