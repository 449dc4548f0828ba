package state_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/model/wallet"
)

// groupComparison runs the same inputs on both shards of the ledger and of model/wallet. Each block is ordered at once.
type groupComparison struct {
	*testing.T
	random   *rand.Rand
	now      int
	rules    *block.LimitRules
	models   [modelShardCount]*wallet.Shard
	builders [modelShardCount]*state.Builder
	// modelInboxes and inboxes have the unconsumed segments.
	modelInboxes [modelShardCount][]wallet.Segment
	inboxes      [modelShardCount][]block.InboxSegment
	height       block.Height
	requests     []wallet.Request
	counts       map[string]int
}

func newGroupComparison(t *testing.T, seed uint64, counts map[string]int) *groupComparison {
	c := &groupComparison{T: t, random: rand.New(rand.NewPCG(seed, 1)), counts: counts}
	limits, accounts := (&modelComparison{random: c.random}).drawLimits(0.4), map[wallet.AccountID]wallet.Account{}
	for kind := range limits {
		limits[kind].Amount += modelOpeningBalance
	}
	rules, err := c.rules.WithProfile(block.Profile{Limits: convertLimits(limits, 0)})
	requireNoError(t, err)
	c.rules = rules
	for shard := range modelShardCount {
		for index := range modelAccountCount {
			accounts[wallet.AccountID{Shard: shard, Index: 1 + index}] = wallet.Account{Balance: modelOpeningBalance}
		}
		c.models[shard] = wallet.NewShard(shard, &wallet.Rules{Profiles: map[wallet.ProfileKey]wallet.Limits{{}: limits}}, accounts)
		genesis := state.NewState(state.SaltKey{}, block.ShardID(shard), modelShardCount, modelAccountCount, func(uint64) state.Account { return state.Account{Balance: modelOpeningBalance} })
		c.builders[shard] = state.NewBuilder(genesis, block.Hash{1}, 1, 0, block.Hash{})
	}
	return c
}

func (c *groupComparison) drawAccount() wallet.AccountID {
	return wallet.AccountID{Shard: c.random.IntN(modelShardCount), Index: 1 + c.random.IntN(modelAccountCount)}
}

func (c *groupComparison) addRequest() {
	request := make(wallet.Request, 2+c.random.IntN(2))
	for index := range request {
		member := &request[index]
		member.Key, member.Force = wallet.Key{From: c.drawAccount(), ID: 1 + 4*len(c.requests) + index}, c.random.IntN(12) == 0
		for position := 0; position == 0 || position == 1 && !member.Force && c.random.IntN(4) == 0; {
			if to := c.drawAccount(); to != member.From {
				member.Legs[position], position = wallet.Leg{To: to, Amount: 1 + c.random.IntN(5)}, position+1
			}
		}
	}
	c.requests = append(c.requests, request)
}

// convertGroup returns the members, with the remote ones in stage.
func convertGroup(request wallet.Request, stage block.Stage) []block.Operation {
	group := make([]block.Operation, len(request))
	for index, member := range request {
		key, details := convertKey(member.Key), new(block.Details)
		details.Link, details.Force = block.Link{Index: uint8(index), Count: uint8(len(request))}, member.Force
		group[index] = block.Operation{ID: key.ID, From: key.From, To: convertAccountID(member.Legs[0].To), Amount: uint64(member.Legs[0].Amount + member.Legs[1].Amount), Details: details}
		for _, leg := range member.Legs[:min(member.Legs[1].Amount, 1)*2] {
			group[index].Kind, group[index].To = block.KindSplit, 0
			details.Legs = append(details.Legs, block.Leg{To: convertAccountID(leg.To), Amount: uint64(leg.Amount)})
		}
	}
	hash, coordinator := block.HashGroup(group), request[0].From.Shard
	for index := range group {
		if request[index].From.Shard != coordinator {
			group[index] = group[index].WithStage(stage, block.ShardID(coordinator), hash, modelShardCount)
		}
	}
	return group
}

func (c *groupComparison) compareResult(shard int, key wallet.Key, executed *block.Operation) {
	expected := modelResults[c.models[shard].Records[key].Result] // An escrow has the zero value, block.ResultOK.
	if executed.Result != expected {
		c.Fatalf("%v has the result %s on shard %d, expected %s", key, executed.Result, shard, expected)
	}
}

// fundEscrows runs the remote members of request that have not run.
func (c *groupComparison) fundEscrows(shard int, request wallet.Request) {
	for index, member := range convertGroup(request, block.StageEscrow) {
		if request[index].From.Shard == shard && c.models[shard].EscrowMember(request, index) {
			c.compareResult(shard, request[index].Key, c.builders[shard].Execute(&member))
		}
	}
}

// decideGroup runs request if it has all of its escrows, and has not run.
func (c *groupComparison) decideGroup(shard int, request wallet.Request) {
	builder, model, group := c.builders[shard], c.models[shard], convertGroup(request, block.StagePayout)
	if _, hasRun := model.Records[request[0].Key]; hasRun || slices.ContainsFunc(group, func(member block.Operation) bool { return builder.LacksEscrow(&member) }) {
		return
	}
	predicted := builder.PredictRejection(group)
	if !model.Execute(request) {
		c.Fatalf("the model lacks an escrow of %v", request)
	}
	group = builder.ExecuteGroup(group)
	if group[predicted.Member].Result != predicted.Result {
		c.Fatalf("the prediction for %v is %+v, but that member has the result %s", request, predicted, group[predicted.Member].Result)
	}
	for index, member := range request {
		if member.From.Shard == shard {
			c.compareResult(shard, member.Key, &group[index])
		} else if isReturned := model.ReturnEscrow(member.Key); isReturned != (group[index].Result != block.ResultOK) {
			c.Fatalf("%v has the result %s, but the model returns its escrow: %t", member.Key, group[index].Result, isReturned)
		}
	}
}

// returnOverdueEscrows returns them in the ledger's order.
func (c *groupComparison) returnOverdueEscrows(shard int) {
	builder, model := c.builders[shard], c.models[shard]
	for builder.ExpireNextHold() {
		expired := builder.Operations()[len(builder.Operations())-2].Key()
		for key := range model.Escrows {
			if convertKey(key) == expired && !model.ReturnEscrow(key) {
				c.Fatalf("the escrow of %v is returned early", key)
			}
		}
	}
	for key, escrow := range model.Escrows {
		if escrow.Deadline <= c.now {
			c.Fatalf("the escrow of %v is open after its deadline", key)
		}
	}
}

func (c *groupComparison) runBlock(shard int) {
	builder, model := c.builders[shard], c.models[shard].OpenBlock(c.now)
	c.models[shard] = model
	builder.Configure(state.Settings{Format: block.Format5, DebtLimit: 1 << 20, Rules: c.rules})
	builder.OpenBlock(block.NewTimestamp(modelStart.Add(time.Duration(c.now) * modelTick)))
	for ; len(c.inboxes[shard]) > 0 && c.random.IntN(4) > 0; c.inboxes[shard], c.modelInboxes[shard] = c.inboxes[shard][1:], c.modelInboxes[shard][1:] {
		model.ConsumeSegment(c.modelInboxes[shard][0])
		builder.ConsumeSegment(c.inboxes[shard][0])
	}
	c.returnOverdueEscrows(shard)
	if request := drawRecent(c.random, c.requests); request[0].From.Shard == shard {
		c.decideGroup(shard, request)
	} else {
		c.fundEscrows(shard, request)
	}
	sealed := builder.Seal()
	requireNoError(c, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness))
	c.height++
	for _, segment := range sealed.Outbox {
		c.inboxes[1-shard] = append(c.inboxes[1-shard], block.InboxSegment{Height: c.height, Credits: segment.Credits})
		c.modelInboxes[1-shard] = append(c.modelInboxes[1-shard], wallet.Segment{Time: c.now, Credits: model.Outbox})
	}
	for _, operation := range sealed.Body.Operations {
		if operation.GetStage() == block.StagePayout {
			c.counts[operation.Result.String()]++
		} else if operation.Kind == block.KindOverflow && operation.Details.Resolved.Account.IsEscrow(modelShardCount) {
			c.counts["diverted return"]++
		}
	}
	c.compareAccounts(shard)
}

func (c *groupComparison) compareAccounts(shard int) {
	for id, expected := range c.models[shard].Accounts {
		index := uint64(id.Index - 1)
		if id.Index < 0 {
			index = block.GenesisAsset.GetOverflowIndex() + uint64(wallet.OverflowIndex-id.Index)
		}
		actual := c.builders[shard].GetAccount(index)
		hasSameSums := slices.EqualFunc(actual.Counters[:], expected.Counters[:], func(a state.Counter, b wallet.Counter) bool { return a.Sum == uint64(b.Sum) })
		if actual.GetNetBalance() != int64(expected.Balance) || !hasSameSums {
			c.Fatalf("at height %d, account %v is %+v, expected %+v", c.height, id, actual, expected)
		}
	}
}

func TestGroupsAgreeWithTheWalletModel(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(100) {
		c := newGroupComparison(t, seed, counts)
		for step := range 120 {
			if step%4 == 0 {
				c.addRequest()
			}
			c.now = min(c.now+c.random.IntN(20)/19, lastTick)
			c.runBlock(c.random.IntN(modelShardCount))
		}
	}
	for _, name := range []string{"ok", "linked_operation_failed", "expired", "diverted return"} {
		if counts[name] < 10 {
			t.Errorf("an escrow ends as %q only %d times", name, counts[name])
		}
	}
}

// openBlockWithEscrow returns a coordinator that has consumed the escrow of the second member of request.
func openBlockWithEscrow(t *testing.T, localAmount int) (coordinator *state.Builder, request wallet.Request) {
	builders := newGroupComparison(t, 0, nil).builders
	for shard, amount := range []int{localAmount, 5} {
		key := wallet.Key{From: wallet.AccountID{Shard: shard, Index: 1}, ID: 1 + shard}
		request = append(request, wallet.Operation{Key: key, Legs: [2]wallet.Leg{{To: wallet.AccountID{Index: 2}, Amount: amount}}})
		builders[shard].Configure(state.Settings{Format: block.Format5})
		builders[shard].OpenBlock(1)
	}
	builders[1].Execute(&convertGroup(request, block.StageEscrow)[1])
	builders[0].ConsumeSegment(block.InboxSegment{Height: 1, Credits: builders[1].Seal().Outbox[0].Credits})
	return builders[0], request
}

func TestOverdueEscrowNeedsRoomForItsReturn(t *testing.T) {
	coordinator, request := openBlockWithEscrow(t, 1)
	coordinator.Seal()
	coordinator.OpenBlock(block.NewTimestamp(modelStart))
	for coordinator.Weight() < block.MaxWeight-1 {
		coordinator.Execute(&block.Operation{Kind: block.KindCancel, ID: block.OperationID{1}, From: convertAccountID(request[0].From)})
	}
	if coordinator.ExpireNextHold() {
		t.Error("a block with room for one operation has ended an escrow")
	}
}

func TestCheatingAroundAnEscrowIsRefused(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		// localAmount decides whether the group is rejected.
		localAmount int
		cheat       func(operations []block.Operation)
	}{
		{"pay another payee", "hash of another group", 1, func(o []block.Operation) { o[1].To = convertAccountID(wallet.AccountID{Index: 3}) }},
		{"pay another group", "has no escrow", 1, func(o []block.Operation) {
			o[0].Reference = "other"
			o[1].Details.GroupHash = block.HashGroup(o)
		}},
		{"pay without an escrow", "has no escrow", 1, func(o []block.Operation) { o[1].Details.Resolved.HoldSlot = 0 }},
		{"pay outside the group", "must be linked", 1, func(o []block.Operation) { o[0].Details.Link, o[1].Details.Link = block.Link{}, block.Link{} }},
		{"leave out a failed member", "no block may have", 1, func(o []block.Operation) { o[1].Details.Stage = block.StageFailed }},
		{"return to another account", "lacks the return_escrow", 99, func(o []block.Operation) { o[2].To += modelShardCount }},
		{"return less", "lacks the return_escrow", 99, func(o []block.Operation) { o[2].Amount-- }},
	} {
		t.Run(test.name, func(t *testing.T) {
			coordinator, request := openBlockWithEscrow(t, test.localAmount)
			coordinator.ExecuteGroup(convertGroup(request, block.StagePayout))
			test.cheat(coordinator.Operations())
			sealed := coordinator.Seal()
			requireErrorText(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness), test.expected)
		})
	}
}
