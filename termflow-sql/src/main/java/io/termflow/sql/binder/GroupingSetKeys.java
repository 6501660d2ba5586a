package io.termflow.sql.binder;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.analysis.PlanDefect;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the keys of several grouping sets as PostgreSQL does: by the entry of the select list
 * that an item of GROUP BY denotes. Two entries with one value are two keys. Any other expression
 * that folds to that value denotes the first of them, unless the value is a constant.
 */
final class GroupingSetKeys {
  /** The target index of an item that is an expression, and not a name or position. */
  static final int BY_VALUE = -1;

  /** The target index of a key that the select list lacks. */
  private static final int UNSELECTED = Integer.MAX_VALUE;

  /** An item of GROUP BY. No equal expression denotes one that {@code isConstant}. */
  record Item(Expression value, int targetIndex, boolean isConstant) {}

  private final BindContext context;
  private final Map<Item, Integer> targetIndexByItem = new LinkedHashMap<>();

  /** For each value, the indexes of the sets that have each of its targets. */
  private final Map<Expression, TreeMap<Integer, BitSet>> setsByValue = new HashMap<>();

  private final FoldedKeys foldedKeys;
  private final List<Expression> targets;
  private final int setCount;

  /** {@code items} are in the order of the text, and {@code targets} are the bound select list. */
  GroupingSetKeys(
      BindContext context, List<Item> items, List<List<Item>> sets, List<Expression> targets) {
    this.context = context;
    this.targets = new ArrayList<>(targets);
    setCount = sets.size();
    for (Item item : items) {
      if (item.targetIndex() != BY_VALUE) {
        // An untyped literal becomes text, and only then equals a later item.
        this.targets.set(item.targetIndex(), item.value());
      }
      targetIndexByItem.putIfAbsent(
          item, item.targetIndex() == BY_VALUE ? findTarget(item.value()) : item.targetIndex());
    }
    for (int setIndex = 0; setIndex < setCount; setIndex++) {
      for (Item item : sets.get(setIndex)) {
        setsByValue
            .computeIfAbsent(item.value(), _ -> new TreeMap<>())
            .computeIfAbsent(getTargetIndex(item), _ -> new BitSet())
            .set(setIndex);
      }
    }
    foldedKeys =
        new FoldedKeys(
            items.stream()
                .filter(item -> !item.isConstant())
                .sorted(Comparator.comparingInt(this::getTargetIndex))
                .map(Item::value)
                .toList(),
            context.getZone());
    checkSpellings(items);
    recordDefects();
  }

  /** The binder gives {@code x} and {@code NOT NOT x} one value, but they are two keys. */
  private void checkSpellings(List<Item> items) {
    Set<Expression> values = new HashSet<>();
    for (Item item : items) {
      if (!values.add(item.value())
          && context.getStoredNames() == null
          && Expressions.containsNode(item.value(), context::isSimplified)) {
        throw FoldedKeys.createAmbiguityError();
      }
    }
  }

  /**
   * Returns the value of the key that {@code expression} denotes after constant folding, or null if
   * a match of the expression as written has the same result.
   */
  @Nullable Expression findFoldedKey(Expression expression) {
    Expression value = foldedKeys.findKey(expression);
    if (value == null) {
      return null;
    }
    BitSet sets = getSets(value).firstEntry().getValue();
    if (setsByValue.containsKey(expression)
        ? sets.equals(getSets(expression).firstEntry().getValue())
        : sets.cardinality() == setCount
            && !Expressions.containsNode(expression, this::canBeAbsent)) {
      return null;
    }
    if (foldedKeys.areEqual(value, expression)) {
      return value;
    }
    if (context.getStoredNames() == null) {
      throw FoldedKeys.createAmbiguityError();
    }
    return null;
  }

  /** Returns an expression that equals the one of another item only if both are one key. */
  Expression getKey(Item item) {
    return getKey(item.value(), getTargetIndex(item));
  }

  /** Returns the key that an argument of GROUPING denotes: the first item with {@code value}. */
  Expression getFirstKey(Expression value) {
    return targetIndexByItem.keySet().stream()
        .filter(item -> item.value().equals(value))
        .findFirst()
        .map(this::getKey)
        .orElse(value);
  }

  /** Returns null unless an item denotes the entry {@code targetIndex} of the select list. */
  @Nullable Expression findTargetKey(int targetIndex) {
    return findKey(targets.get(targetIndex), targetIndex);
  }

  /** Returns the key that {@code value} denotes in ORDER BY or in a window, or null. */
  @Nullable Expression findSortKey(Expression value) {
    return findKey(value, findTarget(value));
  }

  /** Returns whether some grouping set lacks a key with {@code value}. */
  boolean canBeAbsent(Expression value) {
    return setsByValue.containsKey(value)
        && getSets(value).values().stream().anyMatch(sets -> sets.cardinality() < setCount);
  }

  private @Nullable Expression findKey(Expression value, int targetIndex) {
    return getSets(value).containsKey(targetIndex) ? getKey(value, targetIndex) : null;
  }

  private Expression getKey(Expression value, int targetIndex) {
    TreeMap<Integer, BitSet> setsByTarget = getSets(value);
    if (setsByTarget.firstEntry().getValue().equals(setsByTarget.get(targetIndex))) {
      return value;
    }
    Expression index = Expressions.createBigint(targetIndex);
    return Expressions.createIf(context.resolveCall(Expressions.EQUAL, index, index), value, value);
  }

  private TreeMap<Integer, BitSet> getSets(Expression value) {
    return setsByValue.getOrDefault(value, new TreeMap<>());
  }

  private int findTarget(Expression value) {
    int index = targets.indexOf(value);
    return index < 0 ? UNSELECTED : index;
  }

  private int getTargetIndex(Item item) {
    return targetIndexByItem.getOrDefault(item, UNSELECTED);
  }

  /** Earlier releases matched keys by value; 9ed61b1f distinguished literals that have a name. */
  private void recordDefects() {
    Set<PlanDefect> defects = context.getAvoidedDefects();
    for (Item item : targetIndexByItem.keySet()) {
      Expression value = item.value();
      boolean isLiteral = value instanceof Expression.Literal;
      boolean isSplit = Set.copyOf(getSets(value).values()).size() > 1;
      if (isSplit && (!isLiteral || item.targetIndex() == BY_VALUE)) {
        defects.add(PlanDefect.KEY_MATCHED_BY_VALUE);
      }
      if (isLiteral && canBeAbsent(value)) {
        for (int index = 0; index < targets.size(); index++) {
          if (targets.get(index) instanceof Expression.Literal target
              && context.resolveUnknown(target).equals(value)
              && (isSplit || findTargetKey(index) == null)) {
            defects.add(
                getTargetIndex(item) == UNSELECTED
                    ? PlanDefect.KEY_MATCHED_BY_VALUE
                    : PlanDefect.SHARED_CONSTANT_KEY);
          }
        }
      }
    }
  }
}
