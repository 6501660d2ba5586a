package io.termflow.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

final class EncodingsTest {
  @ParameterizedTest
  @CsvFileSource(resources = "encoding-checksums.csv")
  void convertsEveryCharacterAsPostgresDoes(
      PostgresEncoding encoding, Conversion conversion, String expected) {
    Charset charset = Encodings.findEncoding(encoding.name());
    assertEquals(expected, Conversion.summarizeOutputs(conversion.convertAll(encoding, charset)));
  }

  @ParameterizedTest
  @CsvSource({
    "euc-jp, 41a1c1b0a1a1c1ada142, A～亜～①B",
    "Shift_JIS, 81605c889f, ～\\亜",
    "windows-936, a892b0a1a892, ⊕啊⊕",
    "gb18030, a6d99030813041, \uE78D\uD800\uDC00A"
  })
  void convertsTextThatIsSplitAtAnyByte(String name, String hex, String expected) {
    byte[] bytes = HexFormat.of().parseHex(hex);
    Charset charset = Encodings.findEncoding(name);
    for (int chunkLength = 1; chunkLength <= bytes.length; chunkLength++) {
      ByteArrayInputStream source = new ByteArrayInputStream(bytes);
      int maxLength = chunkLength;
      CopyInput input =
          new TranscodingInput(
              (target, offset, _) -> source.read(target, offset, maxLength), charset);
      ByteArrayOutputStream text = new ByteArrayOutputStream();
      for (byte[] next = new byte[1]; input.readBytes(next, 0, 1) > 0; ) {
        text.writeBytes(next);
      }
      assertEquals(expected, text.toString(StandardCharsets.UTF_8));
    }
    assertEquals(hex, HexFormat.of().formatHex(expected.getBytes(charset)));
  }
}
