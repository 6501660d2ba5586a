package io.termflow.formats;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's encodings other than UTF-8, each with its aliases and the nearest JDK charset. */
enum PostgresEncoding {
  LATIN1("ISO-8859-1", "ISO88591"),
  LATIN2("ISO-8859-2", "ISO88592"),
  LATIN3("ISO-8859-3", "ISO88593"),
  LATIN4("ISO-8859-4", "ISO88594"),
  LATIN5("ISO-8859-9", "ISO88599"),
  LATIN6("ISO-8859-4", "ISO885910"),
  LATIN7("ISO-8859-13", "ISO885913"),
  LATIN8("ISO-8859-1", "ISO885914"),
  LATIN9("ISO-8859-15", "ISO885915"),
  LATIN10("ISO-8859-16", "ISO885916"),
  ISO_8859_5("ISO-8859-5"),
  ISO_8859_6("ISO-8859-6"),
  ISO_8859_7("ISO-8859-7"),
  ISO_8859_8("ISO-8859-8"),
  KOI8R("KOI8-R", "KOI8"),
  KOI8U("KOI8-U"),
  WIN866("IBM866", "ALT"),
  WIN874("x-windows-874"),
  WIN1250("windows-1250"),
  WIN1251("windows-1251", "WIN"),
  WIN1252("windows-1252"),
  WIN1253("windows-1253"),
  WIN1254("windows-1254"),
  WIN1255("windows-1255"),
  WIN1256("windows-1256"),
  WIN1257("windows-1257"),
  WIN1258("windows-1258", "ABC", "TCVN", "TCVN5712", "VSCII"),
  EUC_JP("x-eucJP-Open"),
  EUC_CN("GB2312"),
  EUC_KR("EUC-KR"),
  EUC_TW("x-EUC-TW"),
  SJIS("windows-31j", "SHIFTJIS", "MSKANJI", "WIN932"),
  BIG5("Big5", "WIN950"),
  GBK("GBK", "WIN936"),
  UHC("x-windows-949", "WIN949"),
  GB18030("GB18030"),
  JOHAB("x-Johab");

  private static final int SINGLE_SHIFT_2 = 0x8E;
  private static final int SINGLE_SHIFT_3 = 0x8F;

  private final String baseName;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> aliases;

  PostgresEncoding(String baseName, String... aliases) {
    this.baseName = baseName;
    this.aliases = List.of(aliases);
  }

  /** Removes what PostgreSQL ignores in the name of an encoding. */
  static String normalizeName(String name) {
    return name.toUpperCase(Locale.ROOT)
        .replaceAll("[^A-Z0-9]", "")
        .replaceFirst("^WINDOWS(?=\\d)", "WIN");
  }

  static @Nullable PostgresEncoding findEncoding(String name) {
    String normalized = normalizeName(name);
    for (PostgresEncoding encoding : values()) {
      if (normalizeName(encoding.name()).equals(normalized)
          || encoding.aliases.contains(normalized)) {
        return encoding;
      }
    }
    return null;
  }

  Charset getBaseCharset() {
    return Charset.forName(baseName);
  }

  /** Returns the byte count of the character at {@code index}, which can exceed the limit. */
  int getSequenceLength(ByteBuffer bytes, int index) {
    int first = Byte.toUnsignedInt(bytes.get(index));
    if (first < 0x80) {
      return 1;
    }
    return switch (this) {
      case EUC_JP, JOHAB -> first == SINGLE_SHIFT_3 ? 3 : 2;
      case EUC_TW -> first == SINGLE_SHIFT_2 ? 4 : 2;
      case SJIS -> first >= 0xA1 && first <= 0xDF ? 1 : 2;
      case GB18030 ->
          index + 1 < bytes.limit() && bytes.get(index + 1) >= '0' && bytes.get(index + 1) <= '9'
              ? 4
              : 2;
      case EUC_CN, EUC_KR, BIG5, GBK, UHC -> 2;
      default -> 1;
    };
  }
}
