package io.termflow.sql.analysis;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The condition of a join, as equalities whose inside is the left input, and the other conjuncts.
 */
public record JoinCondition(List<EquiCondition> equalities, List<Expression> residuals) {
  public static JoinCondition split(LogicalPlan.Join join) {
    BitSet leftIds = Columns.getOutputIds(join.left());
    List<EquiCondition> equalities = new ArrayList<>();
    List<Expression> residuals = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      EquiCondition equality = EquiCondition.matchJoinKey(conjunct, leftIds);
      if (equality == null) {
        residuals.add(conjunct);
      } else {
        equalities.add(equality);
      }
    }
    return new JoinCondition(equalities, residuals);
  }

  public List<Expression> listLeftKeys() {
    return Lists.mapList(equalities, EquiCondition::inside);
  }

  public List<Expression> listRightKeys() {
    return Lists.mapList(equalities, EquiCondition::outside);
  }

  public List<Boolean> listNullEqualities() {
    return Lists.mapList(equalities, EquiCondition::areNullsEqual);
  }
}
