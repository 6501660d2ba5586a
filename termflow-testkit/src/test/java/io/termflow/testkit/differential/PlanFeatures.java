package io.termflow.testkit.differential;

import io.termflow.dataflow.operator.FailureSites;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import java.lang.reflect.RecordComponent;
import java.util.Set;
import java.util.TreeSet;

/** Names the operator variants of a plan, so that a run can report how often it covers each. */
final class PlanFeatures {
  private PlanFeatures() {}

  static Set<String> collectFeatures(PlanNode root) {
    Set<String> features = new TreeSet<>();
    for (PlanNode node : FailureSites.listNodes(root)) {
      features.add(node.getClass().getSimpleName());
      addComponents((Record) node, features);
      if (node instanceof PlanNode.Join join && join.nearestColumn() >= 0) {
        features.add("Join.nearestColumn");
      }
      if (node instanceof PlanNode.SlidingAggregate aggregate
          && !aggregate.monotonicCalls().isEmpty()) {
        features.add("SlidingAggregate.monotonicCalls");
      }
    }
    return features;
  }

  /** Adds each enum constant, true flag and expression, so new variants need no change here. */
  private static void addComponents(Record node, Set<String> features) {
    for (RecordComponent component : node.getClass().getRecordComponents()) {
      String name = node.getClass().getSimpleName() + "." + component.getName();
      try {
        switch (component.getAccessor().invoke(node)) {
          case Boolean isSet when isSet -> features.add(name);
          case Expression _ -> features.add(name);
          case Enum<?> constant -> features.add(name + " " + constant);
          case PlanNode.JoinInput input -> addComponents(input, features);
          case null, default -> {}
        }
      } catch (ReflectiveOperationException failure) {
        throw new IllegalStateException("cannot read " + name, failure);
      }
    }
  }
}
