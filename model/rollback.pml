/*
 * The restart of a Raft group of three, in which member B can return with an exact image of an earlier disk.
 *
 * In each round, the leader sends a replication record to the members that serve: its version, those members
 * (the holders), and the last version that each member has saved. A restarted member that misses a peer votes only
 * if it has heard another holder of the latest record, and no record shows a version that its own disk lacks.
 * The model has no clock, so a timeout can end at any moment. A log is its length, because no entry is uncommitted.
 *
 * Safety: every elected leader has all acknowledged writes. The one exception is a write that another member missed,
 * if the image is near that member's failure: before it, without two consecutive rounds of one leader in between, or
 * after it, without a round in between. WITHOUT_THE_EXCEPTION shows that such a history loses the write.
 * Progress: an intact disk never counts as an image, and a member waits for a missing peer only if the latest
 * record was written without some member.
 * VoteGuard also waits if the holder and all witnesses have restarted, which only removes timeouts from this model.
 *
 * model/check runs it, and also checks that each WITHOUT_* variant is rejected.
 */
#define ROUNDS 3
#define WRITES 1
#define B 1
#define BIT(member) (1 << (member))
#define ALL 7

typedef Disk { byte logLength; byte version; byte holders = ALL; byte savedVersions[3] }
Disk disks[3], image;
byte roundCount, acknowledgedCount;
bit hasImage, isRestored;

/* Sets of members. The serving ones follow one leader, and have all of its entries. */
byte running = ALL, recovered = ALL, serving = ALL;

/* Lost in a restart: the peers that have answered, and what follows from their answers. */
byte heard[3], latestVersion[3], latestHolders[3], minLength[3];
bit isOlder[3];

/* The leader of the last round, and the members that have answered it. */
byte lastLeader, lastRoundMembers;

/* For the exception only. */
byte withTwoRoundsAfterImage, absentWithoutRound, failedNearImage;
bit isLastRoundAfterImage, isException;

byte index;
#define FOR_EACH for (index : 0 .. 2)
#define MAX(first, second) ((first) > (second) -> (first) : (second))

inline copyDisk(target, source) {
  target.logLength = source.logLength; target.version = source.version; target.holders = source.holders;
  FOR_EACH { target.savedVersions[index] = source.savedVersions[index] }; index = 0
}

/* The member loses its leader, by a failure or a partition. The last one cannot serve alone. */
inline leave(member) {
  lastRoundMembers = (member == lastLeader -> 0 : lastRoundMembers);
  if
  :: serving & BIT(member) ->
     absentWithoutRound = absentWithoutRound | (serving == ALL -> BIT(member) : serving);
     FOR_EACH {
       if
       :: (serving & BIT(index)) && (index == member || serving != ALL) ->
          failedNearImage = (hasImage && !(withTwoRoundsAfterImage & BIT(index))
              -> failedNearImage | BIT(index) : failedNearImage & ~BIT(index))
       :: else
       fi
     };
     index = 0;
     serving = (serving == ALL -> ALL - BIT(member) : 0)
  :: else
  fi
}

inline forgetAnswers(member) {
  heard[member] = 0; latestVersion[member] = 0; latestHolders[member] = 0; isOlder[member] = 0
}

#define CUT_OFF(member) d_step { serving & BIT(member) -> leave(member) }
#define CRASH(member) d_step { running & BIT(member) -> leave(member); forgetAnswers(member); minLength[member] = 0; \
    running = running - BIT(member); recovered = recovered & ~BIT(member) }
#define START(member) d_step { !(running & BIT(member)) -> running = running | BIT(member); \
    latestVersion[member] = disks[member].version; latestHolders[member] = disks[member].holders }

#define IS_RECOVERING(member) (running & ~recovered & BIT(member))
#define HEAR(member, peer) d_step { IS_RECOVERING(member) && (running & ~heard[member] & BIT(peer)) -> \
    heard[member] = heard[member] | BIT(peer); \
    isOlder[member] = isOlder[member] || disks[peer].savedVersions[member] > disks[member].version; \
    assert(!isOlder[member] || (member == B && isRestored)); \
    latestHolders[member] = (disks[peer].version > latestVersion[member] -> disks[peer].holders : latestHolders[member]); \
    latestVersion[member] = MAX(latestVersion[member], disks[peer].version); \
    minLength[member] = MAX(minLength[member], disks[peer].logLength); \
    assert(latestHolders[member] != ALL || HAS_HEARD_HOLDER(member)) }

#ifdef WITHOUT_HOLDERS
#define HAS_HEARD_HOLDER(member) heard[member]
#else
#define HAS_HEARD_HOLDER(member) (heard[member] & latestHolders[member])
#endif
#ifdef WITHOUT_SAVED_VERSIONS
#define IS_OLDER(member) false
#else
#define IS_OLDER(member) isOlder[member]
#endif
#ifdef WITHOUT_COMMITTED_BOUND
#define BOUND_AFTER_TIMEOUT(member) 0
#else
#define BOUND_AFTER_TIMEOUT(member) minLength[member]
#endif
#define TIME_OUT(member) d_step { IS_RECOVERING(member) && HAS_HEARD_HOLDER(member) && !IS_OLDER(member) -> \
    recovered = recovered | BIT(member); minLength[member] = BOUND_AFTER_TIMEOUT(member); forgetAnswers(member) }

#define CAN_FOLLOW(member) ((recovered & BIT(member)) || heard[member] == ALL - BIT(member))
#define CAN_VOTE(voter, candidate) (CAN_FOLLOW(voter) \
    && disks[candidate].logLength >= MAX(disks[voter].logLength, minLength[voter]))

inline catchUp(member) {
  disks[member].logLength = acknowledgedCount; minLength[member] = 0; forgetAnswers(member);
  serving = serving | BIT(member); recovered = recovered | BIT(member);
  absentWithoutRound = absentWithoutRound & ~BIT(member)
}

#ifdef WITHOUT_THE_EXCEPTION
#define MAY_LOSE false
#else
#define MAY_LOSE (isException && isRestored)
#endif
#define ELECT(candidate, voter) d_step { !serving && CAN_VOTE(candidate, candidate) && CAN_VOTE(voter, candidate) \
    && (disks[candidate].logLength == acknowledgedCount || !MAY_LOSE) -> \
    assert(disks[candidate].logLength == acknowledgedCount); catchUp(candidate); catchUp(voter) }
#define FOLLOW(member) d_step { serving == ALL - BIT(member) && CAN_FOLLOW(member) -> catchUp(member) }

byte member;
inline runRound(leader) {
  roundCount++;
  lastRoundMembers = (leader == lastLeader -> lastRoundMembers : 0);
  FOR_EACH {
    if
    :: lastRoundMembers & BIT(index) -> disks[leader].savedVersions[index] = roundCount - 1
    :: else
    fi
  };
  for (member : 0 .. 2) {
    if
    :: serving & BIT(member) ->
       disks[member].version = roundCount; disks[member].holders = serving;
       FOR_EACH {
         disks[member].savedVersions[index] =
             MAX(disks[member].savedVersions[index], disks[leader].savedVersions[index])
       }
    :: else
    fi
  };
  withTwoRoundsAfterImage =
      withTwoRoundsAfterImage | (isLastRoundAfterImage && (lastRoundMembers & BIT(B)) -> serving : 0);
  lastLeader = leader; lastRoundMembers = serving; isLastRoundAfterImage = hasImage;
  absentWithoutRound = (serving & BIT(B) -> 0 : absentWithoutRound);
  index = 0; member = 0
}
#define ROUND(leader) d_step { (serving & BIT(leader)) && roundCount < ROUNDS -> runRound(leader) }

#define MEMBER(member, first, second) CUT_OFF(member) :: CRASH(member) :: START(member) :: TIME_OUT(member) \
    :: FOLLOW(member) :: ROUND(member) :: HEAR(member, first) :: HEAR(member, second) \
    :: ELECT(member, first) :: ELECT(member, second)

active proctype group() {
end:
  do
  :: MEMBER(0, 1, 2) :: MEMBER(1, 0, 2) :: MEMBER(2, 0, 1)
  :: d_step { serving && acknowledgedCount < WRITES ->
       acknowledgedCount++;
       isException = isException || (failedNearImage & ~serving & ~BIT(B));
       FOR_EACH { disks[index].logLength = (serving & BIT(index) -> acknowledgedCount : disks[index].logLength) };
       index = 0 }
  :: d_step { !hasImage -> hasImage = 1; copyDisk(image, disks[B]); failedNearImage = absentWithoutRound }
  :: d_step { hasImage && !isRestored && !(running & BIT(B)) -> isRestored = 1; copyDisk(disks[B], image) }
  od
}
