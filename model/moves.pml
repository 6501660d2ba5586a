/*
 * The reuse of state in memory across terms: rollback, standbys, and chains prepared for a move.
 *
 * One task runs on either of two workers. A state is the list of the terms that computed its
 * epochs, so two states are equal exactly if they have the same history. A term can end at any
 * moment, which covers failures, failover by lack of progress and planned moves. A worker may miss
 * deployments, and its old task then keeps computing epochs that never commit.
 *
 * A change of parallelism rewrites the committed chunks into a new chain before its term starts.
 * The first of two such moves is abandoned at some point, but keeps writing.
 *
 * Safety: a term starts with exactly the committed state, a read returns only committed state, and
 * a chain that a term continues consists of its own chunks.
 *
 * model/check runs it, and also checks that each WITHOUT_* variant is rejected.
 */
#define TERMS 4
#define EPOCHS 3

/* The replicated state. */
byte term = 1, committedEpoch;
byte committedTerm[EPOCHS + 1];
byte restoredEpoch[TERMS + 1];
bit owner[TERMS + 1];

/* Workers: a task, and a standby that holds the committed epochs up to standbyEpoch. */
byte taskTerm[2], taskRestoredEpoch[2], taskEpoch[2], standbyEpoch[2];
byte history[2 * (EPOCHS + 1)];
#define HISTORY(worker, epoch) history[(worker) * (EPOCHS + 1) + (epoch)]

/* Moves: chunk 0 of a chain holds the epochs up to firstEpoch, and each later chunk one more. */
byte preparedTerm[2], firstEpoch[2], chunkCount[2];
byte storedChunk[(TERMS + 1) * (EPOCHS + 1) * EPOCHS];   /* by name: 0, or the chunk's last epoch */
#ifdef WITHOUT_PREPARED_SEQUENCE
#define CHUNK(chainTerm, move, sequence) storedChunk[(chainTerm) * (EPOCHS + 1) * EPOCHS + (sequence)]
#else
#define CHUNK(chainTerm, move, sequence) \
    storedChunk[((chainTerm) * (EPOCHS + 1) + firstEpoch[move]) * EPOCHS + (sequence)]
#endif

inline assertCommitted(worker, epoch) {
  for (index : 1 .. epoch) { assert(HISTORY(worker, index) == committedTerm[index]) };
  index = 0
}

/* Keeps the epochs up to keptEpoch, and loads the committed ones from there to loadedEpoch. */
inline startTerm(worker, newTerm, keptEpoch, loadedEpoch) {
  for (index : keptEpoch + 1 .. EPOCHS) {
    HISTORY(worker, index) = (index <= loadedEpoch -> committedTerm[index] : 0)
  };
  taskTerm[worker] = newTerm;
  taskRestoredEpoch[worker] = restoredEpoch[newTerm];
  taskEpoch[worker] = restoredEpoch[newTerm];
  standbyEpoch[worker] = 0;
  assertCommitted(worker, restoredEpoch[newTerm])
}

#ifdef WITHOUT_ANCESTOR_CHECK
#define IS_ANCESTOR(worker, epoch) true
#else
#define IS_ANCESTOR(worker, epoch) \
    (committedTerm[epoch] == taskTerm[worker] || taskRestoredEpoch[worker] == epoch)
#endif
#ifdef WITHOUT_STANDBY_CATCH_UP
#define PROMOTED_EPOCH(newTerm) standbyEpoch[owner[newTerm]]
#else
#define PROMOTED_EPOCH(newTerm) restoredEpoch[newTerm]
#endif
#define CAN_DEPLOY(newTerm) (newTerm <= term && newTerm > taskTerm[owner[newTerm]])
#define LOAD(newTerm) d_step { CAN_DEPLOY(newTerm) -> \
    startTerm(owner[newTerm], newTerm, 0, restoredEpoch[newTerm]) }
#define PROMOTE(newTerm) d_step { CAN_DEPLOY(newTerm) && standbyEpoch[owner[newTerm]] > 0 \
    && standbyEpoch[owner[newTerm]] <= restoredEpoch[newTerm] -> \
    startTerm(owner[newTerm], newTerm, 0, PROMOTED_EPOCH(newTerm)) }
#define ROLL_BACK(newTerm) d_step { CAN_DEPLOY(newTerm) \
    && taskEpoch[owner[newTerm]] >= restoredEpoch[newTerm] \
    && IS_ANCESTOR(owner[newTerm], restoredEpoch[newTerm]) -> \
    startTerm(owner[newTerm], newTerm, restoredEpoch[newTerm], 0) }

#define RUN_EPOCH(worker) d_step { taskTerm[worker] > 0 && taskEpoch[worker] < EPOCHS -> \
    taskEpoch[worker]++; HISTORY(worker, taskEpoch[worker]) = taskTerm[worker] }
#define ADVANCE_STANDBY(worker) d_step { standbyEpoch[worker] < committedEpoch -> standbyEpoch[worker]++ }

/* A read names a committed epoch, and the term that committed it. */
#ifdef WITHOUT_READ_FENCE
#define PASSES_READ_FENCE(worker, epoch) true
#else
#define PASSES_READ_FENCE(worker, epoch) \
    (epoch <= taskRestoredEpoch[worker] || committedTerm[epoch] == taskTerm[worker])
#endif
#define READ(worker, epoch) d_step { epoch <= committedEpoch && epoch <= taskEpoch[worker] \
    && PASSES_READ_FENCE(worker, epoch) -> assertCommitted(worker, epoch) }

/* A move starts at a commit, and each commit starts at most one. */
#define PREPARE(move) d_step { preparedTerm[move] == 0 && term < TERMS \
    && committedEpoch > firstEpoch[1 - move] && (move == 0 || preparedTerm[0] != 0) -> \
    preparedTerm[move] = term + 1; firstEpoch[move] = committedEpoch }

/* Chunks are immutable, so a holder keeps the first one of a name. */
inline storeChunk(move) {
  if
  :: CHUNK(preparedTerm[move], move, chunkCount[move]) == 0 ->
     CHUNK(preparedTerm[move], move, chunkCount[move]) = firstEpoch[move] + chunkCount[move]
  :: else
  fi;
  chunkCount[move]++
}
#define REWRITE(move) d_step { preparedTerm[move] != 0 \
    && firstEpoch[move] + chunkCount[move] <= committedEpoch -> storeChunk(move) }

/* The commits of the current term name the chain's chunks by that term. */
inline assertOwnChunks(move) {
  for (index : 1 .. chunkCount[move]) {
    assert(CHUNK(term, move, index - 1) == firstEpoch[move] + index - 1)
  };
  index = 0
}
#ifdef WITHOUT_PREPARED_TERM_CHECK
#define IS_PREPARED_FOR_TERM(move) (preparedTerm[move] <= term)
#else
#define IS_PREPARED_FOR_TERM(move) (preparedTerm[move] == term)
#endif
#define CONTINUE_CHAIN(move) d_step { chunkCount[move] > 0 && IS_PREPARED_FOR_TERM(move) \
    && firstEpoch[move] + chunkCount[move] - 1 == restoredEpoch[term] -> assertOwnChunks(move) }

#define END_TERM(worker) d_step { term < TERMS -> \
    term++; owner[term] = worker; restoredEpoch[term] = committedEpoch }

active proctype view() {
  byte index;
end:
  do
  /* Coordinator */
  :: END_TERM(0) :: END_TERM(1)
  :: d_step { taskTerm[owner[term]] == term && taskEpoch[owner[term]] > committedEpoch ->
       committedEpoch++; committedTerm[committedEpoch] = term;
       assertCommitted(owner[term], committedEpoch) }
  :: PREPARE(0) :: PREPARE(1)
  /* Workers */
  :: LOAD(1) :: LOAD(2) :: LOAD(3) :: LOAD(4)
  :: PROMOTE(2) :: PROMOTE(3) :: PROMOTE(4)
  :: ROLL_BACK(2) :: ROLL_BACK(3) :: ROLL_BACK(4)
  :: RUN_EPOCH(0) :: RUN_EPOCH(1)
  :: ADVANCE_STANDBY(0) :: ADVANCE_STANDBY(1)
  :: REWRITE(0) :: REWRITE(1)
  :: CONTINUE_CHAIN(0) :: CONTINUE_CHAIN(1)
  /* Readers */
  :: READ(0, 1) :: READ(0, 2) :: READ(0, 3) :: READ(1, 1) :: READ(1, 2) :: READ(1, 3)
  od
}
