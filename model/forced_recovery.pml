/*
 * `pollard cluster recover --lost` (internal/ordering/forcedrecovery, docs/ordering.md). The named processes may only be cut
 * off: they keep running, and can reach any process that has not retired them.
 *
 * Checked:
 * - What the surviving node exposes only grows, so the command loses nothing that a survivor knows to be final.
 * - If a majority of the orderers is lost and the two nodes expose different logs, the survivor's first other entry is the one
 *   that starts the new generation. So no account ID or epoch is issued twice.
 * - If a majority survives, and none of it has returned on an old disk before the command, the two nodes never expose different logs.
 *
 * Abstractions, beyond those of recovery.pml:
 * - There are three orderer names. Orderer 2 is lost, and starts as the leader of term 1 unless FIRST_LEADER is set. With
 *   LOST_ORDERERS=2, orderer 1 is lost too, and processes 3 and 4 are the empty replacements of both.
 * - Every entry issues an account ID.
 * - recovery.pml checks how an orderer recovers by itself. Here the first incarnations have, and later ones never do.
 * - The survey only refuses early, so the command starts with its fence.
 *
 * Parameters: LOST_ORDERERS, FIRST_LEADER, FAILED_DISKS, and the bit sets ELECTION_TERMS and CANDIDATES. Each WITHOUT_ macro removes one rule.
 */
#define ORDERERS 5
#define NODE 5
#define LOST_NODE 6
#define PROCESSES 7
#define MAJORITY 2
/* The start of a new term range, and so the term of the command's entry. */
#define FORCED_TERM 4
#ifndef FIRST_LEADER
#define FIRST_LEADER 2
#endif

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define LOWEST_BIT(set) ((set) & (256 - (set)))
/* Logs are bit sets, so a prefix has no entry at or after the first difference. */
#define IS_PREFIX(first, second) ((first) == (second) || (first) < LOWEST_BIT((first) ^ (second)))
#define NAME(orderer) ((orderer) > 2 -> (orderer) - 2 : (orderer))
#define COUNT_NAMES(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))

#if LOST_ORDERERS == 2
#define LOST (BIT(1) | BIT(2) | BIT(LOST_NODE))
#define PARTICIPANTS (BIT(0) | BIT(3) | BIT(4) | BIT(NODE))
#else
#define LOST (BIT(2) | BIT(LOST_NODE))
#define PARTICIPANTS (BIT(0) | BIT(1) | BIT(NODE))
#endif

#define WAITING 0
#define FOLLOWER 1
#define CANDIDATE 2
#define LEADER 3

/* Durable state. For a node, term is its fence and entries is what it has exposed. */
byte term[PROCESSES] = 1;
byte entries[PROCESSES];
bit has_voted[ORDERERS] = 1;
bit has_retired[PROCESSES];

/* Volatile state. committed is the last log that the orderer has committed as a leader. */
byte role[ORDERERS], required_entries[ORDERERS], replies[ORDERERS], committed[ORDERERS], commit_term[ORDERERS];

/* The command. same_incarnations has the fenced processes that have not restarted since. */
byte fenced, collected, same_incarnations, longest_log, holder, exposed_log, forced_log;
byte failed_disk_count;
bit has_lost_disk_before_command;

#ifdef WITHOUT_RETIREMENT
#define ARE_CONNECTED(first, second) true
#else
#define ARE_CONNECTED(first, second) !(HAS(LOST, first) && has_retired[second] || HAS(LOST, second) && has_retired[first])
#endif

inline raise_term(process, next_term) {
  if
  :: next_term > term[process] ->
    term[process] = next_term;
    if
    :: process < ORDERERS ->
      has_voted[process] = 0; replies[process] = 0; role[process] = (role[process] == WAITING -> WAITING : FOLLOWER)
    :: else
    fi
  :: else
  fi
}

#define SURVIVOR_SUFFIX (entries[NODE] & ~(LOWEST_BIT(entries[NODE] ^ entries[LOST_NODE]) - 1))

inline step_link(self, other) {
  if
  :: d_step { /* vote */
      other < ORDERERS && role[self] == CANDIDATE && role[other] != WAITING && NAME(self) != NAME(other) &&
      (term[other] < term[self] || term[other] == term[self] && !has_voted[other]) &&
      entries[self] >= entries[other] && entries[self] >= required_entries[other] ->
      raise_term(other, term[self]); has_voted[other] = 1; replies[self] = replies[self] | BIT(NAME(other))
    }
  :: d_step { /* append */
      other < ORDERERS && role[self] == LEADER && role[other] != WAITING && NAME(self) != NAME(other) && term[other] <= term[self] ->
      raise_term(other, term[self]); role[other] = FOLLOWER; replies[other] = 0;
      entries[other] = entries[self]; replies[self] = replies[self] | BIT(NAME(other))
    }
  :: d_step { HAS(CANDIDATES, self) && term[other] > term[self] -> raise_term(self, term[other]) }
  :: d_step { /* stream */
      other >= ORDERERS && committed[self] && commit_term[self] >= term[other] && !IS_PREFIX(committed[self], entries[other]) ->
      assert(other == LOST_NODE || IS_PREFIX(entries[other], committed[self]));
      term[other] = commit_term[self]; entries[other] = committed[self];
      assert(IS_PREFIX(entries[NODE], entries[LOST_NODE]) || IS_PREFIX(entries[LOST_NODE], entries[NODE]) ||
        (LOST_ORDERERS == 2 -> LOWEST_BIT(SURVIVOR_SUFFIX) == BIT(FORCED_TERM) : has_lost_disk_before_command))
    }
  fi
}

inline step_orderer(self) {
  if
  :: d_step {
      HAS(CANDIDATES, self) && (role[self] == FOLLOWER || role[self] == CANDIDATE) && HAS(ELECTION_TERMS, term[self] + 1) &&
      entries[self] >= required_entries[self] ->
      term[self]++; has_voted[self] = 1; role[self] = CANDIDATE; replies[self] = BIT(NAME(self))
    }
  :: d_step {
      role[self] == CANDIDATE && COUNT_NAMES(replies[self]) >= MAJORITY ->
      role[self] = LEADER; entries[self] = entries[self] | BIT(term[self]); replies[self] = BIT(NAME(self))
    }
  :: d_step { role[self] == LEADER && COUNT_NAMES(replies[self]) >= MAJORITY -> committed[self] = entries[self]; commit_term[self] = term[self] }
  :: d_step {
      HAS(PARTICIPANTS, self) && failed_disk_count < FAILED_DISKS ->
      has_lost_disk_before_command = has_lost_disk_before_command || !HAS(fenced, self);
      failed_disk_count++; term[self] = 1; entries[self] = 0; has_voted[self] = 1; has_retired[self] = 0; role[self] = WAITING;
      required_entries[self] = 0; replies[self] = 0; committed[self] = 0; commit_term[self] = 0;
#ifndef WITHOUT_INCARNATION
      same_incarnations = same_incarnations & ~BIT(self)
#endif
    }
  fi
}

#ifdef WITHOUT_EXPOSURE_CHECK
#define IS_LOG_COMPLETE true
#else
#define IS_LOG_COMPLETE (exposed_log <= longest_log)
#endif

/* With a majority lost, the entries that no survivor knows to be committed may have been replaced. */
#if LOST_ORDERERS == 2 && !defined(WITHOUT_TRUNCATION)
#define KEPT_LOG (longest_log & exposed_log)
#else
#define KEPT_LOG longest_log
#endif

inline collect_position(process) {
  collected = collected | BIT(process);
  if
  :: process == NODE -> exposed_log = entries[NODE]
  :: process != NODE && entries[process] > longest_log -> longest_log = entries[process]; holder = process
  :: else
  fi
}

/* The command's requests to one process. */
inline step_command(process) {
  if
  :: d_step { /* fence */
      !HAS(fenced, process) && term[process] <= FORCED_TERM ->
      raise_term(process, FORCED_TERM);
      has_retired[process] = 1; fenced = fenced | BIT(process); same_incarnations = same_incarnations | BIT(process);
#ifdef WITHOUT_SECOND_ROUND
      collect_position(process)
#endif
    }
  :: d_step { /* the same request again */
      fenced == PARTICIPANTS && HAS(same_incarnations & ~collected, process) && term[process] == FORCED_TERM -> collect_position(process)
    }
  :: d_step { /* append */
      collected == PARTICIPANTS && !forced_log && process == holder && HAS(same_incarnations, process) &&
      term[process] == FORCED_TERM && entries[process] == longest_log && IS_LOG_COMPLETE ->
#ifdef WITHOUT_ENTRY
      entries[process] = KEPT_LOG; forced_log = MAX(1, KEPT_LOG)
#else
      entries[process] = KEPT_LOG | BIT(FORCED_TERM); forced_log = entries[process]
#endif
    }
  :: d_step { /* adopt */
      forced_log && process < ORDERERS && HAS(same_incarnations, process) ->
      raise_term(process, FORCED_TERM); has_voted[process] = 1; role[process] = MAX(role[process], FOLLOWER);
      required_entries[process] = forced_log & ~1
    }
  fi
}

init {
  byte first, second;
  d_step {
    role[0] = FOLLOWER; role[1] = FOLLOWER; role[2] = FOLLOWER;
    role[FIRST_LEADER] = LEADER; entries[FIRST_LEADER] = BIT(1); replies[FIRST_LEADER] = BIT(FIRST_LEADER)
  }
  do
  :: atomic {
      do :: first < NODE -> first++ :: break od;
      do :: second < LOST_NODE -> second++ :: break od;
      if
      :: first == second && HAS(PARTICIPANTS, first) -> if :: step_command(first) :: else fi
      :: first == second && first < ORDERERS -> if :: step_orderer(first) :: else fi
      :: first != second && first < ORDERERS && ARE_CONNECTED(first, second) -> if :: step_link(first, second) :: else fi
      :: true
      fi;
      skip; first = 0; second = 0
    }
  od
}
