/*
 * The term, barrier and commit protocol of one view, with a change of coordinator leader.
 *
 * Task 0 reads 0 or 1 rows per epoch and sends them to task 1, which counts them. The network is
 * a set of sent messages, so any of them can arrive late, also in a later term. A reset can start
 * at any moment, so it covers real failures and false suspicions: the old tasks keep running until
 * their worker receives the newer deployment.
 *
 * Safety: each commit is the successor of the last, has one time, and has a count equal to its
 * offset (exactly once); and it continues the state of the previous commit.
 * Liveness: when nothing more can happen, the last epoch is committed.
 *
 * model/check runs it, and also checks that each WITHOUT_* variant is rejected.
 */
#define TERMS 3
#define EPOCHS 3
#define AT(term, epoch) (((term) - 1) * EPOCHS + (epoch) - 1)
#define SLOTS (TERMS * EPOCHS)

/* The replicated state. */
byte term = 1, committedEpoch, committedOffset;
byte restoredEpoch[TERMS + 1], restoredOffset[TERMS + 1];

/* A commit record that was proposed but not yet applied. */
byte proposedTerm, proposedEpoch, proposedOffset, proposedCount;

/* Leaders 0 and 1. A deposed leader keeps its view of the replicated state, and keeps sending. */
bit leader;
byte knownTerm[2] = 1, knownEpoch[2];
byte barrierTime[2 * SLOTS];        /* by leader: 0, or the time of the barrier that it sent */
#define BARRIER(sender, term, epoch) barrierTime[(sender) * SLOTS + AT(term, epoch)]

/* Workers. */
bit session[2];                     /* the leader with which the worker is registered */
byte taskTerm[2], begunEpoch[2];
byte receivedTime[2 * EPOCHS];
#define RECEIVED(worker, epoch) receivedTime[(worker) * EPOCHS + (epoch) - 1]
byte offset;                        /* task 0 */
byte count, alignedEpoch, finishedEpoch;    /* task 1 */

/* Sent messages: 0, or 1 + the value. */
byte sentRows[SLOTS], acknowledgedOffset[SLOTS], acknowledgedCount[SLOTS];
byte acknowledgedTime[2 * SLOTS];

inline deploy(worker, newTerm) {
  taskTerm[worker] = newTerm;
  begunEpoch[worker] = restoredEpoch[newTerm];
  for (index : 1 .. EPOCHS) { RECEIVED(worker, index) = 0 };
  index = 0;
  if
  :: worker == 0 ->
#ifndef WITHOUT_REWIND
     offset = restoredOffset[newTerm];
#endif
     skip
  :: else ->
     count = restoredOffset[newTerm];
     alignedEpoch = restoredEpoch[newTerm];
     finishedEpoch = restoredEpoch[newTerm]
  fi
}

/* A new leader repeats the barriers that the worker has received. */
inline register(worker) {
  session[worker] = 1;
  for (index : 1 .. EPOCHS) {
    if
#ifndef WITHOUT_ADOPTION
    :: taskTerm[worker] == term && RECEIVED(worker, index) != 0 ->
       BARRIER(1, term, index) = RECEIVED(worker, index)
#endif
    :: else
    fi
  };
  index = 0
}

#define CAN_SEND_BARRIER(sender, ahead) (knownEpoch[sender] + ahead <= EPOCHS \
    && BARRIER(sender, knownTerm[sender], knownEpoch[sender] + ahead) == 0 \
    && (sender == 0 || (session[0] && session[1])))
#define SEND_BARRIER(sender, ahead) d_step { CAN_SEND_BARRIER(sender, ahead) -> \
    BARRIER(sender, knownTerm[sender], knownEpoch[sender] + ahead) = 1 + sender }

#define NEXT_BARRIER(worker) BARRIER(session[worker], taskTerm[worker], begunEpoch[worker] + 1)
#define HAS_BARRIER(worker) (taskTerm[worker] > 0 && begunEpoch[worker] < EPOCHS && NEXT_BARRIER(worker) != 0)

inline beginEpoch(worker) {
  RECEIVED(worker, begunEpoch[worker] + 1) = NEXT_BARRIER(worker);
  begunEpoch[worker]++
}

inline runSource(rows) {
  beginEpoch(0);
  offset = offset + rows;
  sentRows[AT(taskTerm[0], begunEpoch[0])] = 1 + rows;
  acknowledgedOffset[AT(taskTerm[0], begunEpoch[0])] = 1 + offset;
  acknowledgedTime[AT(taskTerm[0], begunEpoch[0])] = RECEIVED(0, begunEpoch[0])
}

#ifdef WITHOUT_DATA_FENCE
#define PASSES_DATA_FENCE(sentTerm) (taskTerm[1] >= sentTerm)
#else
#define PASSES_DATA_FENCE(sentTerm) (taskTerm[1] == sentTerm)
#endif
#ifdef WITHOUT_ALIGNMENT
#define IS_ALIGNED (alignedEpoch < EPOCHS)
#else
#define IS_ALIGNED (alignedEpoch == finishedEpoch && begunEpoch[1] > finishedEpoch)
#endif
#define RECEIVE_ROWS(sentTerm) d_step { \
    PASSES_DATA_FENCE(sentTerm) && IS_ALIGNED && sentRows[AT(sentTerm, alignedEpoch + 1)] != 0 -> \
    alignedEpoch++; count = count + sentRows[AT(sentTerm, alignedEpoch)] - 1 }

#ifdef WITHOUT_ACKNOWLEDGEMENT_FENCE
#define PASSES_ACKNOWLEDGEMENT_FENCE(sentTerm) (sentTerm <= term)
#else
#define PASSES_ACKNOWLEDGEMENT_FENCE(sentTerm) (sentTerm == term)
#endif
#define NEXT(sentTerm) AT(sentTerm, committedEpoch + 1)
#define PROPOSE(sentTerm) d_step { proposedTerm == 0 && committedEpoch < EPOCHS \
    && session[0] == leader && session[1] == leader && PASSES_ACKNOWLEDGEMENT_FENCE(sentTerm) \
    && acknowledgedOffset[NEXT(sentTerm)] != 0 && acknowledgedCount[NEXT(term)] != 0 -> \
    assert(acknowledgedTime[NEXT(sentTerm)] == acknowledgedTime[SLOTS + NEXT(term)] || sentTerm != term); \
    proposedTerm = term; proposedEpoch = committedEpoch + 1; \
    proposedOffset = acknowledgedOffset[NEXT(sentTerm)] - 1; proposedCount = acknowledgedCount[NEXT(term)] - 1 }

#define DEPLOY(worker, newTerm) d_step { \
    newTerm > taskTerm[worker] && newTerm <= knownTerm[session[worker]] -> deploy(worker, newTerm) }

inline clearProposal() { proposedTerm = 0; proposedEpoch = 0; proposedOffset = 0; proposedCount = 0 }

active proctype view() {
  byte index;
  do
  /* Coordinator */
  :: d_step { term < TERMS && committedEpoch < EPOCHS ->
       term++; knownTerm[leader] = term;
       restoredEpoch[term] = committedEpoch; restoredOffset[term] = committedOffset }
  :: atomic { leader == 0 ->
       leader = 1; knownTerm[1] = term; knownEpoch[1] = committedEpoch;
       /* The old leader's last record may or may not survive the election. */
       if :: clearProposal() :: skip fi }
  :: SEND_BARRIER(0, 1) :: SEND_BARRIER(0, 2) :: SEND_BARRIER(1, 1) :: SEND_BARRIER(1, 2)
  :: PROPOSE(1) :: PROPOSE(2) :: PROPOSE(3)
  :: d_step { proposedTerm != 0 ->
       if
#ifdef WITHOUT_COMMIT_FENCE
       :: proposedEpoch == committedEpoch + 1 ->
#else
       :: proposedEpoch == committedEpoch + 1 && proposedTerm == term ->
#endif
          assert(proposedCount == proposedOffset);
          assert(proposedOffset == committedOffset + sentRows[AT(proposedTerm, proposedEpoch)] - 1);
          committedEpoch++; committedOffset = proposedOffset; knownEpoch[leader] = committedEpoch
       :: else
       fi;
       clearProposal() }
  /* Workers */
  :: d_step { leader == 1 && session[0] == 0 -> register(0) }
  :: d_step { leader == 1 && session[1] == 0 -> register(1) }
  :: DEPLOY(0, 1) :: DEPLOY(0, 2) :: DEPLOY(0, 3) :: DEPLOY(1, 1) :: DEPLOY(1, 2) :: DEPLOY(1, 3)
  :: d_step { HAS_BARRIER(0) -> runSource(0) }
  :: d_step { HAS_BARRIER(0) -> runSource(1) }
  :: d_step { HAS_BARRIER(1) -> beginEpoch(1) }
  :: RECEIVE_ROWS(1) :: RECEIVE_ROWS(2) :: RECEIVE_ROWS(3)
  :: d_step { finishedEpoch < begunEpoch[1] && finishedEpoch < alignedEpoch ->
       finishedEpoch++;
       acknowledgedCount[AT(taskTerm[1], finishedEpoch)] = 1 + count;
       acknowledgedTime[SLOTS + AT(taskTerm[1], finishedEpoch)] = RECEIVED(1, finishedEpoch) }
  :: timeout -> break
  od;
  assert(committedEpoch == EPOCHS)
}
