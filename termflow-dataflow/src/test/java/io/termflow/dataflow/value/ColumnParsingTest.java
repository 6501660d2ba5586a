package io.termflow.dataflow.value;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The loops over a column of texts must accept and compute what the parser of one text does. */
final class ColumnParsingTest {
  @Test
  void parsesDecimalsLikeSingleValues() {
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      int scale = random.nextInt(10);
      DataType type =
          random.nextBoolean()
              ? DataType.DOUBLE
              : DataType.ofNumeric(Math.max(1, scale + random.nextInt(12)), scale);
      ValueFormat format = ValueFormat.create(type, ZoneOffset.UTC);
      List<byte[]> texts = new ArrayList<>();
      List<Value> expected = new ArrayList<>();
      for (int attempt = 0; attempt < 6; attempt++) {
        byte[] text = createDecimal(random, random.nextInt(4) > 0 ? scale : random.nextInt(10));
        texts.add(text);
        try {
          expected.add(format.parseValue(text, false));
        } catch (TermflowException _) {
          assertThrows(TermflowException.class, () -> parseColumn(type, List.copyOf(texts)));
          texts.removeLast();
        }
      }
      assertEquals(expected, parseColumn(type, texts), type.toString());
    }
  }

  @Test
  void refusesInvalidTextAtAnyPosition() {
    for (String invalid : List.of("\377RD-1000", "ORD-10\u00000", "\303", "\0")) {
      for (int position = 0; position < 400; position += 7) {
        List<byte[]> texts = new ArrayList<>();
        IntStream.range(1000, 1400).forEach(number -> texts.add(Utf8.encode("ORD-" + number)));
        texts.set(position, invalid.getBytes(StandardCharsets.ISO_8859_1));
        assertThrows(TermflowException.class, () -> parseColumn(DataType.TEXT, texts));
      }
    }
  }

  private static byte[] createDecimal(Random random, int scale) {
    StringBuilder text = new StringBuilder();
    random.ints(random.nextInt(11) + scale, 0, 10).forEach(text::append);
    text.insert(text.length() - scale, '.');
    if (random.nextInt(5) == 0) {
      text.setCharAt(random.nextInt(text.length()), "-.e/: 5".charAt(random.nextInt(7)));
    }
    return Utf8.encode(text.toString());
  }

  /** Adjacent texts have no delimiter between them, so reading beyond one changes its value. */
  private static List<Value> parseColumn(DataType type, List<byte[]> texts) {
    ValueFormat format = ValueFormat.create(type, ZoneOffset.UTC);
    VectorBuilder builder = VectorBuilder.create(type, 16);
    for (int first = 0; first < texts.size(); first += 50) {
      int count = Math.min(50, texts.size() - first);
      ByteWriter source = new ByteWriter(16);
      int[] starts = new int[count];
      int[] ends = new int[count];
      for (int index = 0; index < count; index++) {
        starts[index] = source.getLength();
        source.writeRaw(texts.get(first + index), 0, texts.get(first + index).length);
        ends[index] = source.getLength();
      }
      format.parseTexts(source.toByteArray(), starts, ends, count, builder);
    }
    Vector vector = builder.build();
    return IntStream.range(0, texts.size()).mapToObj(vector::getValue).toList();
  }
}
