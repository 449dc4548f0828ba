// Package lostblocks models the continuation of shards whose last blocks no copy has. It shares no code with the product.
// journal/lost-blocks.md has the design, and what the model leaves out.
package lostblocks

import (
	"maps"
	"slices"
)

const (
	shardCount, assetCount = 3, 2
	// Each shard starts with openingAccountCount accounts of each asset. The escrow account has escrowIndex.
	openingAccountCount, openingBalance, escrowIndex = 2, 20, -1
)

type accountID struct{ shard, asset, index int }

// operationKey is the identity of an operation.
type operationKey struct {
	from accountID
	id   int
}

type operationKind int

const (
	// kindPayment is a transfer or a split.
	kindPayment operationKind = iota
	kindHold
	kindCapture
	kindRefund
	kindCreation
	// kindEscrow runs on the payer's shard. The coordinator ends it with kindPayout or kindReturn.
	kindEscrow
	kindPayout
	kindReturn
)

type leg struct {
	to     accountID
	amount int
}

type operation struct {
	operationKey
	kind operationKind
	legs []leg
	// target is the hold of a capture, or the payment of a refund.
	target      operationKey
	coordinator int
}

func (o *operation) sumLegs() (sum int) {
	for _, paid := range o.legs {
		sum += paid.amount
	}
	return sum
}

// credit is one leg of an operation, with all that its payee's shard learns.
type credit struct {
	operationKey
	leg
	kind   operationKind
	target operationKey
}

// segment has the credits from the block at height to one shard.
type segment struct {
	height  int
	credits []credit
}

type refundedPayment struct {
	operationKey
	payee accountID
}

type shardState struct {
	balances      map[accountID]int
	accountCounts [assetCount]int
	usedKeys      map[operationKey]bool
	// holds and escrows have the open amounts. A hold only authorizes its capture.
	holds, escrows map[operationKey]int
	refundable     map[refundedPayment]int
}

func (s *shardState) clone() *shardState {
	return &shardState{maps.Clone(s.balances), s.accountCounts, maps.Clone(s.usedKeys), maps.Clone(s.holds), maps.Clone(s.escrows), maps.Clone(s.refundable)}
}

func (s *shardState) sumBalances() (sums [assetCount]int) {
	for id, balance := range s.balances {
		sums[id.asset] += balance
	}
	return sums
}

func (s *shardState) applyCredit(received credit) {
	s.balances[received.to] += received.amount
	switch received.kind {
	case kindEscrow:
		s.escrows[received.operationKey] += received.amount
	case kindPayment, kindCapture, kindPayout:
		s.refundable[refundedPayment{received.operationKey, received.to}] += received.amount
	default:
	}
}

// body is what a loss destroys. state stands for the result of a replay.
type body struct {
	consumed []segment
	// payments has the local ones too.
	payments []credit
	state    *shardState
}

// block has the header's fields, which survive on the orderers.
type block struct {
	shard         int
	accountCounts [assetCount]int
	inboxCursor   int
	// body is nil from a loss until it has a substitute.
	body *body
}

type world struct {
	rules rules
	// chain is indexed by height. It starts with one genesis block for each shard.
	chain   []*block
	inboxes [shardCount][]segment
	// totals are those of the orderers.
	totals [shardCount][assetCount]int
	// uploadedCount blocks are in the location.
	uploadedCount int
	isDown        [shardCount]bool
	// issuedIDs has every account ID that a caller may have seen.
	issuedIDs []accountID
}

func newWorld(rules rules) *world {
	w := &world{rules: rules, uploadedCount: shardCount}
	for shard := range shardCount {
		state := &shardState{map[accountID]int{}, [assetCount]int{}, map[operationKey]bool{}, map[operationKey]int{}, map[operationKey]int{}, map[refundedPayment]int{}}
		for asset := range assetCount {
			for index := range openingAccountCount {
				state.balances[accountID{shard, asset, index}] = openingBalance
			}
			state.accountCounts[asset] = openingAccountCount
		}
		w.chain, w.totals[shard] = append(w.chain, &block{shard: shard, accountCounts: state.accountCounts, body: &body{state: state}}), state.sumBalances()
	}
	return w
}

// findPrevious returns the shard's last block below height.
func (w *world) findPrevious(shard, height int) *block {
	for height--; w.chain[height].shard != shard; {
		height--
	}
	return w.chain[height]
}

func (w *world) getTip(shard int) *block { return w.findPrevious(shard, len(w.chain)) }

// listSegment returns the credits of payments to destination.
func listSegment(payments []credit, destination int) []credit {
	return slices.DeleteFunc(slices.Clone(payments), func(sent credit) bool { return sent.to.shard != destination })
}

// orderBlock consumes segmentCount segments, executes operations, and orders the result.
func (w *world) orderBlock(shard, segmentCount int, operations []operation) {
	tip := w.getTip(shard)
	next := &block{shard: shard, inboxCursor: tip.inboxCursor, body: &body{consumed: w.inboxes[shard][:segmentCount], state: tip.body.state.clone()}}
	w.inboxes[shard] = w.inboxes[shard][segmentCount:]
	for _, consumed := range next.body.consumed {
		next.inboxCursor += len(consumed.credits)
		for _, received := range consumed.credits {
			next.body.state.applyCredit(received)
			w.totals[shard][received.to.asset] += received.amount
		}
	}
	for _, request := range operations {
		w.executeOperation(shard, next.body, request)
	}
	for destination := range shardCount {
		if credits := listSegment(next.body.payments, destination); destination != shard && len(credits) > 0 {
			w.inboxes[destination] = append(slices.Clip(w.inboxes[destination]), segment{len(w.chain), credits})
			for _, sent := range credits {
				w.totals[shard][sent.to.asset] -= sent.amount
			}
		}
	}
	next.accountCounts = next.body.state.accountCounts
	w.chain = append(w.chain, next)
}

// executeOperation leaves the ID of an operation that fails unused, so that a resend may run it.
func (w *world) executeOperation(shard int, open *body, request operation) {
	state, amount, debited, legs := open.state, request.sumLegs(), request.from, request.legs
	if state.usedKeys[request.operationKey] && request.kind != kindReturn {
		return
	}
	switch payment := (refundedPayment{request.target, request.from}); {
	case request.kind == kindCreation:
		created := accountID{shard, request.from.asset, state.accountCounts[request.from.asset]}
		state.accountCounts[created.asset]++
		w.issuedIDs = append(w.issuedIDs, created)
	case request.kind == kindHold:
		state.holds[request.operationKey], legs = amount, nil
	case request.kind == kindReturn && state.escrows[request.operationKey] > 0:
		debited, legs = accountID{shard, request.from.asset, escrowIndex}, []leg{{request.from, state.escrows[request.operationKey]}}
		delete(state.escrows, request.operationKey)
	case request.kind == kindPayout && state.escrows[request.operationKey] == amount:
		debited = accountID{shard, request.from.asset, escrowIndex}
		delete(state.escrows, request.operationKey)
	case request.kind >= kindPayout || state.balances[request.from] < amount:
		return
	case request.kind == kindCapture && state.holds[request.target] >= amount:
		delete(state.holds, request.target)
	case request.kind == kindRefund && state.refundable[payment] >= amount:
		state.refundable[payment] -= amount
	case request.kind == kindEscrow:
		legs = []leg{{accountID{request.coordinator, request.from.asset, escrowIndex}, amount}}
	case request.kind != kindPayment:
		return
	}
	state.usedKeys[request.operationKey] = true
	for _, paid := range legs {
		sent := credit{request.operationKey, paid, request.kind, request.target}
		state.balances[debited] -= paid.amount
		open.payments = append(open.payments, sent)
		if paid.to.shard == shard {
			state.applyCredit(sent)
		}
	}
}

// uploadBlocks stops at a lost block.
func (w *world) uploadBlocks(count int) {
	for ; count > 0 && w.uploadedCount < len(w.chain) && w.chain[w.uploadedCount].body != nil; count-- {
		w.uploadedCount++
	}
}

// loseBlocks destroys the shard's bodies from firstHeight on that the location lacks. A surviving replica has the earlier ones.
func (w *world) loseBlocks(shard, firstHeight int) {
	w.isDown[shard] = true
	for _, lost := range w.chain[max(firstHeight, w.uploadedCount):] {
		if lost.shard == shard {
			lost.body = nil
		}
	}
}
