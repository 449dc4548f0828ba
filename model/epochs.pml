/*
 * Epochs of one shard with three replicas, and the adoption of unordered blocks by a new leader. The
 * ordering chain is one atomic register.
 *
 * Checked:
 * - A block that was reported dropped is never ordered, and one that was reported final is ordered.
 * - The body of every ordered block is on some replica, after one replica has lost its disk.
 * - An accepted block is never silently replaced: when a block with its number or of a later epoch is ordered,
 *   it is excluded. So its holder learns its outcome from the chain, and a replica may discard it at that commit.
 *
 * Claims, bodies and submitted headers stay in the network for ever, and may arrive late, repeatedly or
 * never. Each replica's view of the chain lags by any amount. A claim may list any block with its ancestors,
 * which covers any list that its supporters advertise, even without a durable copy, and any refused block
 * that it omits.
 * A deposed leader may go on sealing and submitting, which covers proofs in flight and planned handovers.
 *
 * Parameters: BLOCKS, EPOCHS, RESTARTS, and CLAIMANTS, the number of replicas that may lead. Each WITHOUT_
 * macro removes one rule.
 */
#define REPLICAS 3
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define INCARNATIONS (RESTARTS + 1)

/* The chain. Block 0 is genesis. */
byte chain_epoch, chain_leader, chain_incarnation, chain_tip;
byte ordered, adopted; /* sets of blocks; adopted is the unordered rest of the granted claim's list */

/* Blocks, by their index from 1, which stands for the hash. */
byte block_count, block_epoch[BLOCKS + 1], parent[BLOCKS + 1];
byte copies[BLOCKS + 1], acknowledgements[BLOCKS + 1]; /* sets of replicas */
byte submitted, reported_final, reported_dropped;      /* sets of blocks */

/* Replicas. */
byte incarnation[REPLICAS], view_epoch[REPLICAS], view_retained[REPLICAS]; /* ordered | adopted */
bit is_leading[REPLICAS];
byte tentative_tip[REPLICAS], pending[REPLICAS];
byte claims[REPLICAS * INCARNATIONS]; /* the previous epochs that one incarnation has named */
byte restart_count;
bit has_lost_disk;

hidden byte cursor, claimed, kept, last_kept;

#define IS_EXCLUDED(block) (block_epoch[block] < chain_epoch && !HAS(ordered | adopted, block))
#define IS_EXCLUDED_IN_VIEW(self, block) (block_epoch[block] < view_epoch[self] && !HAS(view_retained[self], block))

inline check_invariants() {
  assert(!(reported_dropped & ordered) && !(reported_final & ~ordered));
  for (cursor : 1 .. BLOCKS) { assert(!HAS(ordered, cursor) || copies[cursor]) };
  skip
}

/* Merges states that differ only in claims that can no longer be granted. */
inline forget_stale_claims() {
#ifndef WITHOUT_COMPARE_AND_SWAP
  for (cursor : 0 .. CLAIMANTS * INCARNATIONS - 1) { claims[cursor] = claims[cursor] & BIT(chain_epoch) };
#endif
  skip
}

inline restart_replica(self) {
  restart_count++; incarnation[self]++; is_leading[self] = 0; view_epoch[self] = 0; view_retained[self] = 0;
  tentative_tip[self] = 0; pending[self] = 0
}

#ifdef WITHOUT_INCARNATION
#define IS_GRANTED(self) (chain_leader == self)
#else
#define IS_GRANTED(self) (chain_leader == self && chain_incarnation == incarnation[self])
#endif

/* A block's index is above its parent's, so the last adopted block has the highest index. */
inline start_leading(self) {
  pending[self] = adopted; tentative_tip[self] = chain_tip;
#ifndef WITHOUT_ADOPTED_PARENT
  for (cursor : 1 .. BLOCKS) { if :: HAS(adopted, cursor) -> tentative_tip[self] = cursor :: else fi };
#endif
  skip
}

inline step_replica(self) {
  if
  :: d_step {
      self < CLAIMANTS && view_epoch[self] < EPOCHS ->
      cursor = self * INCARNATIONS + incarnation[self]; claims[cursor] = claims[cursor] | BIT(view_epoch[self]);
      forget_stale_claims()
    }
  :: d_step { /* follow the chain */
#ifdef WITHOUT_ADOPTED_RETENTION
      view_retained[self] = ordered;
#else
      view_retained[self] = ordered | adopted;
#endif
      for (cursor : 1 .. block_count) {
        if
#ifdef WITHOUT_ADOPTED_WATCH
        :: block_epoch[cursor] < chain_epoch && !HAS(ordered, cursor) ->
#else
        :: IS_EXCLUDED(cursor) ->
#endif
          reported_dropped = reported_dropped | BIT(cursor)
        :: else
        fi
      };
      reported_final = ordered; pending[self] = pending[self] & ~ordered & ~reported_dropped;
      if
      :: view_epoch[self] != chain_epoch ->
        view_epoch[self] = chain_epoch; is_leading[self] = IS_GRANTED(self); tentative_tip[self] = 0;
        if :: is_leading[self] -> start_leading(self) :: else fi
      :: else
      fi;
      check_invariants()
    }
  :: d_step { /* accept transfers and seal a block */
      is_leading[self] && block_count < BLOCKS ->
      block_count++; block_epoch[block_count] = view_epoch[self]; parent[block_count] = tentative_tip[self];
      tentative_tip[self] = block_count; pending[self] = pending[self] | BIT(block_count)
    }
  :: d_step { restart_count < RESTARTS -> restart_replica(self) }
  :: d_step {
      restart_count < RESTARTS && !has_lost_disk ->
      has_lost_disk = 1; restart_replica(self);
      for (cursor : 1 .. BLOCKS) { copies[cursor] = copies[cursor] & ~BIT(self) };
      check_invariants()
    }
  fi
}

/* What one replica does with one block. */
inline step_body(self, block) {
  if
  :: d_step { /* fsync and acknowledge */
      block <= block_count && !IS_EXCLUDED_IN_VIEW(self, block) ->
      copies[block] = copies[block] | BIT(self);
      if :: !HAS(submitted, block) -> acknowledgements[block] = acknowledgements[block] | BIT(self) :: else fi
    }
  :: d_step {
#ifdef WITHOUT_BODY_MAJORITY
      HAS(pending[self], block) && COUNT(acknowledgements[block]) >= 1 ->
#elif defined(WITHOUT_ADOPTED_MAJORITY)
      HAS(pending[self], block) && COUNT(acknowledgements[block]) > (block_epoch[block] < view_epoch[self] -> 0 : REPLICAS / 2) ->
#else
      HAS(pending[self], block) && COUNT(acknowledgements[block]) > REPLICAS / 2 ->
#endif
      submitted = submitted | BIT(block); acknowledgements[block] = 0
    }
  :: d_step { /* discard */
#ifdef WITHOUT_BODY_RETENTION
      HAS(copies[block], self) && !HAS(view_retained[self], block) ->
#else
      HAS(copies[block], self) && IS_EXCLUDED_IN_VIEW(self, block) ->
#endif
      copies[block] = copies[block] & ~BIT(self); check_invariants()
    }
  fi
}

inline step_order_block(block) {
  if
  :: d_step {
#ifndef WITHOUT_FENCING
      (block_epoch[block] == chain_epoch && !adopted || HAS(adopted, block)) &&
#endif
      HAS(submitted, block) && parent[block] == chain_tip ->
      chain_tip = block; ordered = ordered | BIT(block); adopted = adopted & ~BIT(block);
      for (cursor : 1 .. block_count) {
        assert(HAS(ordered, cursor) || IS_EXCLUDED(cursor) || parent[cursor] != parent[block] && block_epoch[cursor] >= block_epoch[block])
      };
      check_invariants()
    }
  fi
}

/* Keeps the listed blocks that extend the tip, up to the first that is excluded. */
inline adopt_blocks(last_listed) {
  claimed = 0; kept = 0; last_kept = chain_tip; cursor = last_listed;
  do :: cursor -> claimed = claimed | BIT(cursor); cursor = parent[cursor] :: else -> break od;
  for (cursor : 1 .. BLOCKS) {
    if
    ::
#ifndef WITHOUT_TRIMMING
      (HAS(adopted, cursor) || block_epoch[cursor] == chain_epoch) &&
#endif
      HAS(claimed, cursor) && parent[cursor] == last_kept ->
      kept = kept | BIT(cursor); last_kept = cursor
    :: else
    fi
  };
  adopted = kept
}

inline step_grant_epoch(claimant, previous_epoch, last_listed) {
  if
  :: d_step {
#ifndef WITHOUT_COMPARE_AND_SWAP
      previous_epoch == chain_epoch &&
#endif
      HAS(claims[claimant], previous_epoch) ->
      adopt_blocks(last_listed);
      chain_epoch = previous_epoch + 1; chain_leader = claimant / INCARNATIONS; chain_incarnation = claimant % INCARNATIONS;
      forget_stale_claims()
    }
  fi
}

/* One process chooses each step and its participants, which keeps the state vector small. */
init {
  byte first, second, third;
  do
  :: atomic {
      if
      :: do :: first < REPLICAS - 1 -> first++ :: break od;
        do :: second < block_count -> second++ :: break od;
        if
        :: second == 0 -> step_replica(first)
        :: else -> if :: step_body(first, second) :: step_order_block(second) :: else fi
        fi
      :: do :: first < CLAIMANTS * INCARNATIONS - 1 -> first++ :: break od;
        do :: second < EPOCHS - 1 -> second++ :: break od;
        do :: third < block_count -> third++ :: break od;
        if :: step_grant_epoch(first, second, third) :: else fi
      fi;
      skip; first = 0; second = 0; third = 0
    }
  od
}
