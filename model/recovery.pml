/*
 * Recovery of orderers whose disks may be old (internal/ordering/recovery, docs/ordering.md).
 *
 * Checked: everything that nodes expose lies on one log, and no term has two leaders. With READ_TERM, one read of
 * one round trip (internal/ordering/client/reads.go) starts at any time and counts the replies of that term. Its result
 * must contain everything that was exposed before it started.
 *
 * With REACHABLE_NODES, a recovery from all orderers hears every node before its timeout. That protects what the nodes
 * have exposed even if a majority of the orderers' disks fails. It assumes that no update of term 1 is in flight at a restart.
 *
 * With STALLS, a leader may step down and then vote as if it lacked its own uncommitted entry (orderer/election.go).
 *
 * With NEW_NODE, the entry of term 1 adds the last node. A recovery through the nodes waits for that node only once
 * another node has replied that has exposed the entry. No node restarts (orderer/node_admission.go).
 *
 * Abstractions:
 * - A leader appends one entry, named by its term. A log is a bit set of entries, so comparing two logs as
 *   integers is raft's comparison of last positions.
 * - A request and the counting of its reply are one step, and acting on the count is a later one. Any step
 *   can be delayed for ever, which covers loss, delay, pauses and partitions.
 * - A failed disk returns to its initial image. Orderer 0 starts as the leader of term 1.
 * - Each restart tries one source of the required position. With NODES=0, a commit is exposed at once.
 *
 * Parameters: ORDERERS, NODES, RESTARTS, FAILED_DISKS, TERMS_PER_RANGE, and the bit sets ELECTION_TERMS,
 * CANDIDATES, RESTARTING (processes; nodes follow orderers) and SOURCES. Each WITHOUT_ macro removes one rule.
 */
#define PROCESSES (ORDERERS + NODES)
#define MAJORITY (ORDERERS / 2 + 1)
#ifndef TERMS_PER_RANGE
#define TERMS_PER_RANGE 8
#endif

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define ALL_ORDERERS (BIT(ORDERERS) - 1)
#define ALL_NODES (BIT(PROCESSES) - BIT(ORDERERS))
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define COUNT_ORDERERS(set) COUNT((set) & ALL_ORDERERS)
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define IS_NODE(process) ((process) >= ORDERERS)

/* Sources of a required position. */
#define FROM_ALL 1
#define FROM_QUORUM 2
#define FROM_NODES 4

/* Roles. Those from UNCONFIRMED on take no part in raft and expose nothing. */
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define UNCONFIRMED 3 /* a node that has not reached a leader since it started */
#define READING_TERMS 4
#define RESERVING 5
#define FENCING 6
#define COLLECTING 7
#define IS_CONFIRMED(process) (role[process] < UNCONFIRMED)

/* Durable state. For a node, term is its fence and entries is what it has exposed. */
byte term[PROCESSES] = 1;
byte entries[PROCESSES];
bit has_voted[PROCESSES] = 1;
byte reserved_term[PROCESSES];

/* Volatile state. */
byte role[PROCESSES];
byte required_entries[PROCESSES];
byte replies[PROCESSES];     /* votes, acknowledgements or recovery replies */
byte valid_peers[PROCESSES]; /* candidate: unchanged vote nonces; recovering: unchanged fenced incarnations */
byte source[PROCESSES];
byte seen_term[PROCESSES];
byte seen_logs[PROCESSES];   /* the orderers' logs, in a recovery through the nodes */
bit is_flagged[PROCESSES];   /* READING_TERMS: the leader replied; COLLECTING: an unconfirmed node did */

/* History. */
byte committed[8];           /* by term; an update about it can reach a node at any later time */
byte exposed, elected_terms = BIT(1), restart_count, failed_disk_count;

#ifdef STALLS
byte abandoned_log[ORDERERS], retained_log[ORDERERS];
#define VOTING_LOG(process) (!IS_NODE(process) && entries[process] == abandoned_log[process] -> retained_log[process] : entries[process])
#else
#define VOTING_LOG(process) entries[process]
#endif

#ifdef NEW_NODE
#define ADDED_NODE (PROCESSES - 1)
bit knows_added_node[ORDERERS];
#define KNOWN_NODES(process) (knows_added_node[process] -> ALL_NODES : ALL_NODES & ~BIT(ADDED_NODE))
#ifdef WITHOUT_NODE_ADMISSION
#define IS_ADMITTED(node, log) (node != ADDED_NODE || HAS(log, 1))
#else
#define IS_ADMITTED(node, log) (node != ADDED_NODE || HAS(log, 1) && HAS(entries[ORDERERS], 1))
#endif
#else
#define KNOWN_NODES(process) ALL_NODES
#define IS_ADMITTED(node, log) true
#endif

#ifdef READ_TERM
bit is_read_started;
byte exposed_before_read, read_replies, read_result;
#endif

#if defined(REACHABLE_NODES) && !defined(WITHOUT_NODE_REPORTS)
#define AWAITED_NODES ALL_NODES
#else
#define AWAITED_NODES 0
#endif

#define HAS_ENOUGH(process) ( \
  source[process] == FROM_ALL && COUNT_ORDERERS(replies[process]) == ORDERERS - 1 && \
    (role[process] != COLLECTING || (replies[process] & AWAITED_NODES) == AWAITED_NODES) || \
  source[process] == FROM_QUORUM && COUNT_ORDERERS(replies[process]) > ORDERERS - MAJORITY || \
  source[process] == FROM_NODES && (replies[process] & KNOWN_NODES(process)) == KNOWN_NODES(process) && \
    (role[process] == RESERVING || COUNT_ORDERERS(replies[process]) >= MAJORITY - 1))

hidden byte cursor, count;

inline set_role(process, next_role) {
  role[process] = next_role; replies[process] = 0; valid_peers[process] = 0
}

inline raise_term(process, next_term) {
  if
  :: next_term > term[process] ->
    term[process] = next_term; has_voted[process] = IS_NODE(process);
    if :: IS_CONFIRMED(process) -> set_role(process, FOLLOWER) :: else fi
  :: else
  fi
}

/* Removes process from valid_peers of the orderers whose role is at most last_role. */
inline invalidate_peer(process, last_role) {
  for (cursor : 0 .. ORDERERS - 1) {
    if :: role[cursor] <= last_role -> valid_peers[cursor] = valid_peers[cursor] & ~BIT(process) :: else fi
  }
}

inline expose_entries(log) {
  assert((log & exposed) == exposed || (log & exposed) == log);
  exposed = exposed | log
}

inline clear_search(process) {
  source[process] = 0; seen_term[process] = 0; seen_logs[process] = 0; is_flagged[process] = 0
}

inline finish_recovery(process) {
  raise_term(process, seen_term[process]);
  has_voted[process] = 1; set_role(process, FOLLOWER); clear_search(process)
}

inline restart_process(process, next_source) {
#ifdef STALLS
  if :: !IS_NODE(process) -> abandoned_log[process] = 0; retained_log[process] = 0 :: else fi;
#endif
  restart_count++; required_entries[process] = 0; clear_search(process); invalidate_peer(process, COLLECTING);
  if
  :: IS_NODE(process) -> set_role(process, UNCONFIRMED)
#ifdef WITHOUT_RECOVERY
  :: else -> set_role(process, FOLLOWER)
#else
  :: else -> set_role(process, READING_TERMS); source[process] = next_source; seen_term[process] = term[process]
#endif
  fi
}

inline collect_position(self, other) {
#ifdef NEW_NODE
  knows_added_node[self] = knows_added_node[self] || IS_NODE(other) && HAS(entries[other], 1);
#endif
  seen_term[self] = MAX(seen_term[self], term[other]);
  if
  :: source[self] == FROM_NODES && !IS_NODE(other) -> seen_logs[self] = MAX(seen_logs[self], entries[other])
  :: source[self] == FROM_QUORUM -> required_entries[self] = MAX(required_entries[self], MAX(entries[other], required_entries[other]))
  :: else -> required_entries[self] = MAX(required_entries[self], entries[other])
  fi;
#ifndef WITHOUT_NODE_CONFIRMATION
  is_flagged[self] = is_flagged[self] || role[other] == UNCONFIRMED
#endif
}

#define CAN_REPLY (!HAS(replies[self], other) && \
  (source[self] == FROM_NODES || !IS_NODE(other)) && (source[self] != FROM_QUORUM || IS_CONFIRMED(other)))

/* The messages from orderer self to process other. */
inline step_link(self, other) {
  if
  :: d_step { /* vote */
      role[self] == CANDIDATE && HAS(valid_peers[self], other) && IS_CONFIRMED(other) &&
      (term[other] < term[self] || term[other] == term[self] && !has_voted[other]) &&
      entries[self] >= VOTING_LOG(other) && entries[self] >= required_entries[other] ->
      raise_term(other, term[self]); has_voted[other] = 1; replies[self] = replies[self] | BIT(other);
      valid_peers[self] = valid_peers[self] & ~BIT(other)
    }
  :: d_step { /* append */
      role[self] == LEADER && HAS(entries[self], term[self]) && !IS_NODE(other) && IS_CONFIRMED(other) && term[other] <= term[self] ->
      raise_term(other, term[self]); set_role(other, FOLLOWER);
      entries[other] = entries[self]; replies[self] = replies[self] | BIT(other)
    }
  :: d_step { /* a rejection or a node's report carries a later term */
      HAS(CANDIDATES, self) && IS_CONFIRMED(self) && term[other] > term[self] -> raise_term(self, term[other])
    }
  :: d_step { /* ReadIndex */
      role[self] == LEADER && role[other] == UNCONFIRMED && committed[term[self]] && term[self] >= term[other] ->
      count = 0;
      for (cursor : 0 .. ORDERERS - 1) { count = count + (IS_CONFIRMED(cursor) && term[cursor] == term[self]) };
      if
      :: count >= MAJORITY ->
        role[other] = FOLLOWER; term[other] = term[self]; entries[other] = committed[term[self]]; expose_entries(entries[other])
      :: else
      fi
    }
  :: d_step {
      role[self] == READING_TERMS && CAN_REPLY ->
#ifndef WITHOUT_VOTE_NONCE
      invalidate_peer(other, CANDIDATE);
#endif
      if
      :: source[self] == FROM_QUORUM && role[other] == LEADER && term[other] >= seen_term[self] ->
        is_flagged[self] = 1; required_entries[self] = entries[other]
      :: else ->
        if :: term[other] > seen_term[self] -> is_flagged[self] = 0; required_entries[self] = 0 :: else fi
      fi;
      seen_term[self] = MAX(seen_term[self], MAX(term[other], reserved_term[other])); replies[self] = replies[self] | BIT(other)
    }
  :: d_step { /* a node's report of its position */
      role[self] == COLLECTING && source[self] == FROM_ALL && HAS(AWAITED_NODES & ~replies[self], other) ->
      required_entries[self] = MAX(required_entries[self], entries[other]); seen_term[self] = MAX(seen_term[self], term[other]);
      replies[self] = replies[self] | BIT(other)
    }
  :: d_step {
      role[self] == RESERVING && CAN_REPLY && IS_NODE(other) ->
      reserved_term[other] = MAX(reserved_term[other], seen_term[self]); replies[self] = replies[self] | BIT(other)
    }
  :: d_step {
      role[self] == FENCING && CAN_REPLY ->
#if defined(WITHOUT_NODE_FENCE)
      if :: !IS_NODE(other) -> raise_term(other, seen_term[self]) :: else fi;
#elif !defined(WITHOUT_FENCE)
      if :: source[self] != FROM_ALL -> raise_term(other, seen_term[self]) :: else fi;
#endif
#ifdef WITHOUT_SECOND_ROUND
      collect_position(self, other);
#endif
      replies[self] = replies[self] | BIT(other); valid_peers[self] = valid_peers[self] | BIT(other)
    }
  :: d_step {
      role[self] == COLLECTING && CAN_REPLY && HAS(valid_peers[self], other) ->
      collect_position(self, other); replies[self] = replies[self] | BIT(other); valid_peers[self] = valid_peers[self] & ~BIT(other)
    }
  fi
}

#ifdef WITHOUT_READ_MAJORITY
#define READ_QUORUM (MAJORITY - 1)
#else
#define READ_QUORUM MAJORITY
#endif
#ifdef WITHOUT_READ_RECOVERY
#define CAN_REPORT_TERM(process) true
#else
#define CAN_REPORT_TERM(process) IS_CONFIRMED(process)
#endif

/* The local steps of one orderer. */
inline step_orderer(self) {
  if
#ifdef READ_TERM
  :: d_step { !is_read_started -> is_read_started = 1; exposed_before_read = exposed }
  :: d_step {
      is_read_started && !HAS(read_replies, self) && CAN_REPORT_TERM(self) && term[self] == READ_TERM ->
      read_replies = read_replies | BIT(self);
      if :: role[self] == LEADER -> read_result = committed[READ_TERM] :: else fi;
      assert(!read_result || COUNT(read_replies) < READ_QUORUM || (read_result & exposed_before_read) == exposed_before_read)
    }
#endif
#ifdef STALLS
  :: d_step {
      role[self] == LEADER && HAS(entries[self], term[self]) ->
#ifdef WITHOUT_RETAINED_COMMIT
      count = entries[self] & ~BIT(term[self]);
#else
      count = (committed[term[self]] -> entries[self] : entries[self] & ~BIT(term[self]));
#endif
      retained_log[self] = (count == abandoned_log[self] -> retained_log[self] : count);
      abandoned_log[self] = entries[self]; set_role(self, FOLLOWER)
    }
#endif
  :: d_step {
      HAS(CANDIDATES, self) && role[self] <= CANDIDATE && HAS(ELECTION_TERMS, term[self] + 1) && entries[self] >= required_entries[self] ->
      term[self]++; has_voted[self] = 1; role[self] = CANDIDATE; replies[self] = BIT(self); valid_peers[self] = ALL_ORDERERS & ~BIT(self)
    }
  :: d_step {
      role[self] == CANDIDATE && COUNT(replies[self]) >= MAJORITY ->
      assert(!HAS(elected_terms, term[self]));
      elected_terms = elected_terms | BIT(term[self]); set_role(self, LEADER)
    }
  :: d_step {
      role[self] == LEADER && !HAS(entries[self], term[self]) -> entries[self] = entries[self] | BIT(term[self]); replies[self] = BIT(self)
    }
  :: d_step {
      role[self] == LEADER && COUNT(replies[self]) >= MAJORITY && !committed[term[self]] ->
      committed[term[self]] = entries[self];
      if :: NODES == 0 -> expose_entries(entries[self]) :: else fi
    }
  :: d_step {
      role[self] == READING_TERMS && HAS_ENOUGH(self) ->
      if
      :: source[self] == FROM_ALL -> set_role(self, FENCING)
      :: source[self] == FROM_QUORUM && is_flagged[self] -> finish_recovery(self)
      :: source[self] == FROM_QUORUM && !is_flagged[self] ->
        /* Real term ranges are so long that counting up never reaches the next one. */
        if :: (seen_term[self] + 1) % TERMS_PER_RANGE -> seen_term[self]++; set_role(self, FENCING) :: else fi
#ifdef WITHOUT_TERM_RANGE
      :: source[self] == FROM_NODES -> seen_term[self]++; set_role(self, RESERVING)
#else
      :: source[self] == FROM_NODES -> seen_term[self] = (seen_term[self] / TERMS_PER_RANGE + 1) * TERMS_PER_RANGE; set_role(self, RESERVING)
#endif
      fi
    }
  :: d_step { role[self] == RESERVING && HAS_ENOUGH(self) -> set_role(self, FENCING) }
#ifdef WITHOUT_SECOND_ROUND
  :: d_step { role[self] == FENCING && HAS_ENOUGH(self) -> role[self] = COLLECTING }
#else
  :: d_step { role[self] == FENCING && HAS_ENOUGH(self) -> role[self] = COLLECTING; replies[self] = 0 }
#endif
  :: d_step {
      role[self] == COLLECTING && HAS_ENOUGH(self) && (!is_flagged[self] || COUNT_ORDERERS(replies[self]) >= ORDERERS - 2) ->
      if :: is_flagged[self] -> required_entries[self] = MAX(required_entries[self], seen_logs[self]) :: else fi;
      finish_recovery(self)
    }
  fi
}

/* The delivery of one term's commit to one node. */
inline step_stream(node, commit_term) {
  if
  :: d_step {
#ifdef REACHABLE_NODES
      (restart_count == 0 || commit_term > 1) &&
#endif
      committed[commit_term] && IS_CONFIRMED(node) && IS_ADMITTED(node, committed[commit_term]) && commit_term >= term[node] ->
      term[node] = commit_term; entries[node] = committed[commit_term]; expose_entries(entries[node])
    }
  fi
}

inline step_faults(self, chosen_source) {
  if
  :: d_step { restart_count < RESTARTS && RESTARTS - restart_count > FAILED_DISKS - failed_disk_count -> restart_process(self, chosen_source) }
  :: d_step {
      restart_count < RESTARTS && failed_disk_count < FAILED_DISKS ->
      failed_disk_count++; term[self] = 1; entries[self] = 0; has_voted[self] = 1; reserved_term[self] = 0;
      restart_process(self, chosen_source)
    }
  fi
}

/* One process chooses each step and its participants, which keeps the state vector small. */
init {
  byte first, second;
  role[0] = LEADER;
  do
  :: atomic {
      do :: first < PROCESSES - 1 -> first++ :: break od;
      if
      :: !IS_NODE(first) ->
        do :: second < PROCESSES - 1 -> second++ :: break od;
        if
        :: first == second -> if :: step_orderer(first) :: else fi
        :: else -> if :: step_link(first, second) :: else fi
        fi
      :: IS_NODE(first) ->
        do :: second < 7 -> second++ :: break od;
        if :: step_stream(first, second) :: else fi
      :: HAS(RESTARTING, first) && restart_count < RESTARTS ->
        if :: SOURCES & FROM_ALL -> second = FROM_ALL :: SOURCES & FROM_QUORUM -> second = FROM_QUORUM :: SOURCES & FROM_NODES -> second = FROM_NODES fi;
        step_faults(first, second)
      fi;
      skip; first = 0; second = 0
    }
  od
}
