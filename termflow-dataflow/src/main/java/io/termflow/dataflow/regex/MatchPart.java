package io.termflow.dataflow.regex;

import io.termflow.dataflow.regex.RegexNode.Alternation;
import io.termflow.dataflow.regex.RegexNode.CodePoint;
import io.termflow.dataflow.regex.RegexNode.Constraint;
import io.termflow.dataflow.regex.RegexNode.Group;
import io.termflow.dataflow.regex.RegexNode.Preference;
import io.termflow.dataflow.regex.RegexNode.Repetition;
import io.termflow.dataflow.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.List;

/**
 * A part of a pattern whose match is chosen as a whole, and then divided among {@code children}.
 * This is PostgreSQL's rule: a part has the preference of its first quantifier, an alternation
 * prefers the longest match, and earlier parts choose first.
 *
 * @param isMixed whether it contains both preferences
 */
record MatchPart(
    RegexNode node,
    Preference preference,
    boolean isMixed,
    boolean hasGroup,
    List<MatchPart> children) {

  static MatchPart fromNode(RegexNode node) {
    return switch (node) {
      case CodePoint _, Constraint _ -> createLeaf(node, Preference.NONE);
      case Group group -> {
        MatchPart body = fromNode(group.body());
        yield new MatchPart(node, body.preference, body.isMixed, true, List.of(body));
      }
      case Alternation(List<RegexNode> branches) ->
          combineParts(
              node, Preference.LONGEST, branches.stream().map(MatchPart::fromNode).toList());
      case Sequence(List<RegexNode> items) ->
          combineParts(node, Preference.NONE, divideSequence(items));
      case Repetition repetition -> fromRepetition(repetition);
    };
  }

  boolean prefersShortest() {
    return preference == Preference.SHORTEST;
  }

  /** Adjacent items without groups and with one preference are a single part. */
  private static List<MatchPart> divideSequence(List<RegexNode> items) {
    List<MatchPart> parts = new ArrayList<>();
    int runStart = 0;
    Preference runPreference = Preference.NONE;
    for (int index = 0; index < items.size(); index++) {
      MatchPart item = fromNode(items.get(index));
      if (item.hasGroup || item.isMixed || areOpposite(runPreference, item.preference)) {
        parts.add(createLeaf(new Sequence(items.subList(runStart, index)), runPreference));
        parts.add(item);
        runStart = index + 1;
        runPreference = Preference.NONE;
      } else if (runPreference == Preference.NONE) {
        runPreference = item.preference;
      }
    }
    parts.add(createLeaf(new Sequence(items.subList(runStart, items.size())), runPreference));
    parts.removeIf(part -> part.node instanceof Sequence run && run.items().isEmpty());
    return parts;
  }

  /** A group reports the last iteration, so a required iteration is a part of its own. */
  private static MatchPart fromRepetition(Repetition repetition) {
    int maxCount = repetition.maxCount();
    if (maxCount == 0) {
      return createLeaf(repetition, Preference.NONE);
    }
    MatchPart body = fromNode(repetition.body());
    MatchPart whole = combineParts(repetition, repetition.preference(), List.of(body));
    if (repetition.minCount() == 0) {
      return whole;
    }
    RegexNode earlier =
        new Repetition(
            repetition.body(),
            repetition.minCount() - 1,
            maxCount == RegexNode.UNBOUNDED ? maxCount : maxCount - 1,
            repetition.preference());
    return combineParts(
        repetition, whole.preference, List.of(createLeaf(earlier, whole.preference), body));
  }

  private static MatchPart createLeaf(RegexNode node, Preference preference) {
    return new MatchPart(node, preference, false, false, List.of());
  }

  private static MatchPart combineParts(
      RegexNode node, Preference ownPreference, List<MatchPart> children) {
    Preference preference = ownPreference;
    boolean isMixed = false;
    for (MatchPart child : children) {
      isMixed |= child.isMixed || areOpposite(preference, child.preference);
      preference = preference == Preference.NONE ? child.preference : preference;
    }
    return new MatchPart(
        node, preference, isMixed, children.stream().anyMatch(MatchPart::hasGroup), children);
  }

  private static boolean areOpposite(Preference first, Preference second) {
    return first != second && first != Preference.NONE && second != Preference.NONE;
  }
}
