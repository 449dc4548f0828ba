/*
 * Epochs of one shard with three replicas. The ordering chain is one atomic register.
 *
 * Checked:
 * - A block that was reported dropped is never ordered, and one that was reported final is ordered.
 * - The body of every ordered block is on some replica, after one replica has lost its disk.
 * - An accepted block of the current epoch is never silently replaced by another block of that epoch, so
 *   its holder learns its outcome from the order or from the end of the epoch.
 *
 * Claims, bodies and submitted headers stay in the network for ever, and may arrive late, repeatedly or
 * never. Each replica's view of the chain lags by any amount.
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
byte chain_epoch, chain_leader, chain_incarnation, chain_tip, ordered;

/* Blocks, by their index from 1, which stands for the hash. */
byte block_count, block_epoch[BLOCKS + 1], parent[BLOCKS + 1];
byte copies[BLOCKS + 1], acknowledgements[BLOCKS + 1]; /* sets of replicas */
byte submitted, reported_final, reported_dropped;      /* sets of blocks */

/* Replicas. */
byte incarnation[REPLICAS], view_epoch[REPLICAS], view_ordered[REPLICAS];
bit is_leading[REPLICAS];
byte tentative_tip[REPLICAS], pending[REPLICAS];
byte claims[REPLICAS * INCARNATIONS]; /* the previous epochs that one incarnation has named */
byte restart_count;
bit has_lost_disk;

hidden byte cursor;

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
  restart_count++; incarnation[self]++; is_leading[self] = 0; view_epoch[self] = 0; tentative_tip[self] = 0; pending[self] = 0
}

#ifdef WITHOUT_INCARNATION
#define IS_GRANTED(self) (chain_leader == self)
#else
#define IS_GRANTED(self) (chain_leader == self && chain_incarnation == incarnation[self])
#endif

inline step_replica(self) {
  if
  :: d_step {
      self < CLAIMANTS && view_epoch[self] < EPOCHS ->
      cursor = self * INCARNATIONS + incarnation[self]; claims[cursor] = claims[cursor] | BIT(view_epoch[self]);
      forget_stale_claims()
    }
  :: d_step { /* follow the chain */
      view_ordered[self] = ordered;
      reported_final = reported_final | pending[self] & ordered; pending[self] = pending[self] & ~ordered;
      if
      :: view_epoch[self] != chain_epoch ->
        view_epoch[self] = chain_epoch; reported_dropped = reported_dropped | pending[self]; pending[self] = 0;
        is_leading[self] = IS_GRANTED(self); tentative_tip[self] = (is_leading[self] -> chain_tip : 0)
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
      has_lost_disk = 1; view_ordered[self] = 0; restart_replica(self);
      for (cursor : 1 .. BLOCKS) { copies[cursor] = copies[cursor] & ~BIT(self) };
      check_invariants()
    }
  fi
}

/* What one replica does with one block. */
inline step_body(self, block) {
  if
  :: d_step { /* fsync and acknowledge */
      block <= block_count && block_epoch[block] >= view_epoch[self] ->
      copies[block] = copies[block] | BIT(self);
      if :: !HAS(submitted, block) -> acknowledgements[block] = acknowledgements[block] | BIT(self) :: else fi
    }
  :: d_step {
#ifdef WITHOUT_BODY_MAJORITY
      HAS(pending[self], block) && COUNT(acknowledgements[block]) >= 1 ->
#else
      HAS(pending[self], block) && COUNT(acknowledgements[block]) > REPLICAS / 2 ->
#endif
      submitted = submitted | BIT(block); acknowledgements[block] = 0
    }
  :: d_step { /* discard */
#ifndef WITHOUT_BODY_RETENTION
      block_epoch[block] < view_epoch[self] &&
#endif
      HAS(copies[block], self) && !HAS(view_ordered[self], block) ->
      copies[block] = copies[block] & ~BIT(self); check_invariants()
    }
  fi
}

inline step_order_block(block) {
  if
  :: d_step {
#ifndef WITHOUT_FENCING
      block_epoch[block] == chain_epoch &&
#endif
      HAS(submitted, block) && parent[block] == chain_tip ->
      chain_tip = block; ordered = ordered | BIT(block);
      for (cursor : 1 .. block_count) { assert(cursor == block || parent[cursor] != parent[block] || block_epoch[cursor] != chain_epoch) };
      check_invariants()
    }
  fi
}

inline step_grant_epoch(claimant, previous_epoch) {
  if
  :: d_step {
#ifndef WITHOUT_COMPARE_AND_SWAP
      previous_epoch == chain_epoch &&
#endif
      HAS(claims[claimant], previous_epoch) ->
      chain_epoch = previous_epoch + 1; chain_leader = claimant / INCARNATIONS; chain_incarnation = claimant % INCARNATIONS;
      forget_stale_claims()
    }
  fi
}

/* One process chooses each step and its participants, which keeps the state vector small. */
init {
  byte first, second;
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
        if :: step_grant_epoch(first, second) :: else fi
      fi;
      skip; first = 0; second = 0
    }
  od
}
