/**
 * The executable plans that the planner creates and the catalog stores.
 *
 * <p>A {@link DataflowPlan} is a tree of {@link PlanNode} operators, whose scalars are {@link
 * Expression} trees.
 */
package io.termflow.dataflow.plan;
