package io.termflow.sql.parser;

import static java.util.Objects.requireNonNull;

import io.termflow.sql.grammar.PostgresParser;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.BufferedTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** Runs the generated parser with a bounded stack depth and a bounded prediction cache. */
final class GrammarRunner extends PostgresParser {
  /** A level of the syntax tree takes up to four rules. */
  private static final int MAX_RULE_DEPTH = 4 * SqlLimits.MAX_TREE_DEPTH;

  private static final int MAX_CACHED_STATE_COUNT = 20_000;
  private static final AtomicReference<PredictionCache> CACHE =
      new AtomicReference<>(PredictionCache.createEmpty());

  private int ruleDepth;

  /** ANTLR's own cache is static, and grows with every new shape of lookahead. */
  private record PredictionCache(DFA[] automata, PredictionContextCache contexts) {
    static PredictionCache createEmpty() {
      DFA[] automata = new DFA[_ATN.getNumberOfDecisions()];
      Arrays.setAll(automata, decision -> new DFA(_ATN.getDecisionState(decision), decision));
      return new PredictionCache(automata, new PredictionContextCache());
    }

    boolean isFull() {
      int stateCount = 0;
      for (DFA automaton : automata) {
        stateCount += automaton.states.size();
      }
      return stateCount > MAX_CACHED_STATE_COUNT;
    }
  }

  private GrammarRunner(List<SqlToken> tokens, PredictionCache cache, PredictionMode mode) {
    super(new BufferedTokenStream(new ListTokenSource(tokens)));
    setInterpreter(new ParserATNSimulator(this, _ATN, cache.automata(), cache.contexts()));
    getInterpreter().setPredictionMode(mode);
    removeErrorListeners();
    setErrorHandler(new BailErrorStrategy());
  }

  /** Parses one statement with SLL prediction and, only if that fails, with full LL prediction. */
  static RootContext parseTokens(List<SqlToken> tokens, String sql) {
    PredictionCache cache = CACHE.get();
    try {
      return new GrammarRunner(tokens, cache, PredictionMode.SLL).root();
    } catch (ParseCancellationException _) {
      try {
        return new GrammarRunner(tokens, cache, PredictionMode.LL).root();
      } catch (ParseCancellationException failure) {
        Token token =
            ((RecognitionException) requireNonNull(failure.getCause())).getOffendingToken();
        UnsupportedSyntax.checkTokens(tokens, token.getTokenIndex());
        throw SyntaxException.createNear("syntax error", sql, token);
      }
    } finally {
      if (cache.isFull()) {
        CACHE.compareAndSet(cache, PredictionCache.createEmpty());
      }
    }
  }

  @Override
  public void enterRule(ParserRuleContext context, int state, int ruleIndex) {
    increaseDepth();
    super.enterRule(context, state, ruleIndex);
  }

  @Override
  public void exitRule() {
    ruleDepth--;
    super.exitRule();
  }

  @Override
  public void enterRecursionRule(
      ParserRuleContext context, int state, int ruleIndex, int precedence) {
    increaseDepth();
    super.enterRecursionRule(context, state, ruleIndex, precedence);
  }

  @Override
  public void unrollRecursionContexts(ParserRuleContext parent) {
    ruleDepth--;
    super.unrollRecursionContexts(parent);
  }

  private void increaseDepth() {
    if (++ruleDepth > MAX_RULE_DEPTH) {
      throw SqlLimits.createTooComplex(SqlLimits.MAX_TREE_DEPTH, "levels of nesting");
    }
  }
}
