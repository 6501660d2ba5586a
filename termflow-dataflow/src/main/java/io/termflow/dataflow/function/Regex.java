package io.termflow.dataflow.function;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.regex.RegexPattern;
import io.termflow.dataflow.regex.RegexPattern.Match;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.Limits;
import io.termflow.dataflow.value.ValueFormat;
import java.time.ZoneOffset;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The SQL functions of one regular expression. */
final class Regex {
  private final RegexPattern pattern;

  /** Accepts the flags c, g and i. */
  Regex(String source, String flags) {
    if (!flags.matches("[cgi]*")) {
      throw TermflowException.createUnsupported(
          "regular expression option string \"" + flags + "\"");
    }
    pattern = new RegexPattern(source, flags.lastIndexOf('i') > flags.lastIndexOf('c'));
  }

  boolean matchesText(String text) {
    return pattern.matchesText(text);
  }

  /** Returns the first match, or its first group if {@code prefersGroup} and there is one. */
  @Nullable String findMatch(String text, boolean prefersGroup) {
    Match match = pattern.findMatch(text, 0);
    return match == null ? null : match.getGroup(prefersGroup ? getFirstGroup() : 0);
  }

  /** Returns an array of the first match's groups, or of that match if the pattern has none. */
  Value findGroups(String text) {
    Match match = pattern.findMatch(text, 0);
    return match == null ? Value.NULL : listGroups(match);
  }

  /** Returns an array with the text form of the groups of the first match, or of each. */
  Value formatMatches(String text, boolean isGlobal) {
    ValueFormat format = ValueFormat.create(DataType.TEXT_ARRAY, ZoneOffset.UTC);
    ArrayValue.Builder matches = new ArrayValue.Builder(DataType.TEXT);
    for (Match match = pattern.findMatch(text, 0);
        match != null;
        match = isGlobal ? findNext(match, text) : null) {
      matches.addElement(Value.of(format.formatValue(listGroups(match))));
    }
    return matches.build();
  }

  private Value listGroups(Match match) {
    ArrayValue.Builder groups = new ArrayValue.Builder(DataType.TEXT);
    for (int group = getFirstGroup(); group <= pattern.getGroupCount(); group++) {
      groups.addElement(Value.of(match.getGroup(group)));
    }
    return groups.build();
  }

  /** Returns an array. An empty match at either end, or after another match, does not split. */
  Value splitText(String text) {
    ArrayValue.Builder fields = new ArrayValue.Builder(DataType.TEXT);
    int fieldStart = 0;
    for (Match match = pattern.findMatch(text, 0); match != null; match = findNext(match, text)) {
      if (match.start < text.length() && match.end > fieldStart) {
        fields.addElement(Value.of(text.substring(fieldStart, match.start)));
        fieldStart = match.end;
      }
    }
    fields.addElement(Value.of(text.substring(fieldStart)));
    return fields.build();
  }

  long countMatches(String text) {
    long count = 0;
    for (Match match = pattern.findMatch(text, 0); match != null; match = findNext(match, text)) {
      count++;
    }
    return count;
  }

  String replaceMatches(String text, String replacement, boolean isGlobal) {
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    for (Match match = pattern.findMatch(text, 0);
        match != null;
        match = isGlobal ? findNext(match, text) : null) {
      result.append(text, copiedEnd, match.start);
      copiedEnd = match.end;
      for (int index = 0; index < replacement.length(); index++) {
        int escape =
            replacement.charAt(index) == '\\' && index + 1 < replacement.length()
                ? "&123456789\\".indexOf(replacement.charAt(index + 1))
                : -1;
        index += escape < 0 ? 0 : 1;
        if (escape < 0 || escape > 9) {
          result.append(replacement.charAt(index));
        } else if (escape <= pattern.getGroupCount()) {
          result.append(Objects.requireNonNullElse(match.getGroup(escape), ""));
        }
        Limits.checkValueLength(result.length());
      }
    }
    return result.append(text, copiedEnd, text.length()).toString();
  }

  private int getFirstGroup() {
    return Math.min(1, pattern.getGroupCount());
  }

  /** After an empty match, the search continues one character later. */
  private @Nullable Match findNext(Match match, String text) {
    if (match.start < match.end) {
      return pattern.findMatch(text, match.end);
    }
    return match.end < text.length()
        ? pattern.findMatch(text, text.offsetByCodePoints(match.end, 1))
        : null;
  }
}
