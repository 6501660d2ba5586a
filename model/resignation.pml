/*
 * The lease of a Raft leader, and the resignation by which it hands over without waiting for it.
 *
 * A follower that grants a lease refuses votes for longer than the lease lasts. The model has no
 * clock: a grant can expire at any moment, and a vote delay only after the grants that it covers.
 * A resignation ends the vote delay early, and can arrive at any later time, also after a restart.
 *
 * Safety: when a member is elected, no leader of an earlier term has a valid lease.
 *
 * model/check runs it, and also checks that each WITHOUT_* variant is rejected.
 */
#define TERMS 3

byte term[3];                       /* durable; a member votes once per term */
bit isLeader[3], hasResigned[3];
bit isResignationSent[TERMS + 1];

/* By leader and follower: no grant, a grant, or a grant from before the follower's restart. */
#define CURRENT 1
#define INHERITED 2
byte grants[9];
#define GRANT(leader, follower) grants[3 * (leader) + (follower)]
#define HAS_GRANTED(follower, kind) \
    (GRANT(0, follower) >= kind || GRANT(1, follower) >= kind || GRANT(2, follower) >= kind)

/* Followers; lost in a restart. */
bit hasVoteDelay[3], hasInitialVoteDelay[3];
byte leaseTerm[3], resignedTerm[3];

/* With its own, one grant makes a majority. */
#define HAS_GRANT(leader) (GRANT(leader, 0) || GRANT(leader, 1) || GRANT(leader, 2))
#ifdef WITHOUT_ENDING_THE_LEASE
#define HAS_LEASE(member) (isLeader[member] && HAS_GRANT(member))
#else
#define HAS_LEASE(member) (isLeader[member] && !hasResigned[member] && HAS_GRANT(member))
#endif

inline stepDown(member) {
  isLeader[member] = 0; hasResigned[member] = 0;
  GRANT(member, 0) = 0; GRANT(member, 1) = 0; GRANT(member, 2) = 0
}

#define CAN_VOTE(member) (!hasVoteDelay[member] && !hasInitialVoteDelay[member])
#define ELECT(candidate, voter, other) d_step { \
    term[candidate] < TERMS && term[voter] <= term[candidate] && CAN_VOTE(candidate) && CAN_VOTE(voter) -> \
    stepDown(candidate); stepDown(voter); \
    term[candidate]++; term[voter] = term[candidate]; isLeader[candidate] = 1; \
    assert(!HAS_LEASE(other)) }

#ifdef WITHOUT_GRANT_FENCE
#define PASSES_GRANT_FENCE(leader, follower) true
#else
#define PASSES_GRANT_FENCE(leader, follower) (term[leader] >= term[follower])
#endif
#define GRANT_LEASE(leader, follower, other) d_step { isLeader[leader] \
    && PASSES_GRANT_FENCE(leader, follower) && term[leader] > resignedTerm[follower] -> \
    assert(term[follower] <= term[leader] && term[other] <= term[leader]); \
    stepDown(follower); term[follower] = term[leader]; leaseTerm[follower] = term[leader]; \
    hasVoteDelay[follower] = 1; GRANT(leader, follower) = CURRENT }
#define EXPIRE_GRANT(leader, follower) d_step { GRANT(leader, follower) -> GRANT(leader, follower) = 0 }
#define PAIR(first, second, other) \
    ELECT(first, second, other) :: GRANT_LEASE(first, second, other) :: EXPIRE_GRANT(first, second)

inline recordResignation(member, reportedTerm) {
  resignedTerm[member] = reportedTerm;
#ifdef WITHOUT_LEASE_TERM_CHECK
  hasVoteDelay[member] = 0;
#else
  hasVoteDelay[member] = hasVoteDelay[member] && leaseTerm[member] > reportedTerm;
#endif
#ifdef WITHOUT_INITIAL_VOTE_DELAY
  hasInitialVoteDelay[member] = 0;
#endif
}
#define RECEIVE_RESIGNATION(member, reportedTerm) d_step { \
    isResignationSent[reportedTerm] && reportedTerm > resignedTerm[member] -> \
    recordResignation(member, reportedTerm) }

#define RESIGN(member) d_step { isLeader[member] && !hasResigned[member] -> \
    hasResigned[member] = 1; isResignationSent[term[member]] = 1 }
#define INHERIT(leader, follower) GRANT(leader, follower) = (GRANT(leader, follower) -> INHERITED : 0)
#define RESTART(member) d_step { stepDown(member); \
    INHERIT(0, member); INHERIT(1, member); INHERIT(2, member); \
    hasVoteDelay[member] = 0; hasInitialVoteDelay[member] = 1; leaseTerm[member] = 0; resignedTerm[member] = 0 }
#define END_DELAY(member) d_step { \
    hasVoteDelay[member] && !HAS_GRANTED(member, CURRENT) -> hasVoteDelay[member] = 0 }
#define END_INITIAL_DELAY(member) d_step { \
    hasInitialVoteDelay[member] && !HAS_GRANTED(member, INHERITED) -> hasInitialVoteDelay[member] = 0 }
#define MEMBER(member) RESIGN(member) :: RESTART(member) :: END_DELAY(member) :: END_INITIAL_DELAY(member) \
    :: RECEIVE_RESIGNATION(member, 1) :: RECEIVE_RESIGNATION(member, 2)

active proctype group() {
  do
  :: PAIR(0, 1, 2) :: PAIR(0, 2, 1) :: PAIR(1, 0, 2) :: PAIR(1, 2, 0) :: PAIR(2, 0, 1) :: PAIR(2, 1, 0)
  :: MEMBER(0) :: MEMBER(1) :: MEMBER(2)
  od
}
