package forcedrecovery

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// newShardSurvey has lost node-1 and node-2 of the one shard, whose block N has height 10 * N and epoch 2. Its tip is block 9, and its
// epoch 3. No orderer is lost.
func newShardSurvey(hasLeader bool) *Survey {
	config := &wire.Config{
		Nodes:      []*wire.NodeConfig{{Name: "node-1"}, {Name: "node-2"}, {Name: "node-3"}},
		Orderers:   []*wire.OrdererConfig{{Name: "orderer-1"}},
		Placements: []*wire.Placement{{Replicas: []string{"node-1", "node-2", "node-3"}}},
	}
	tail := &wire.LogTail{Height: 90, Config: config, Tips: []*wire.ShardTip{{Number: 9, Height: 90, Epoch: 3}}}
	for number := uint64(5); number <= 9; number++ {
		tail.Blocks = append(tail.Blocks, &wire.LoggedBlock{Height: 10 * number, Number: number, Epoch: 2})
	}
	state := &wire.RecoveryReply{HasLeader: hasLeader, Position: &wire.LogPosition{Term: 1, Index: 9}}
	return &Survey{
		config: config, lostNames: []string{"node-1", "node-2"}, inventories: Replies{},
		replies: Replies{"orderer-1": {State: state, Tail: tail}, "node-3": {}},
	}
}

// hostEvidence is what node-3 reports.
type hostEvidence struct {
	reply                           *wire.ForcedRecoveryReply
	isSilent, hasTip, mayHaveBlocks bool
}

func newInventoryReply(stores ...*wire.StoreInventory) *wire.ForcedRecoveryReply {
	return &wire.ForcedRecoveryReply{Inventory: &wire.NodeInventory{Stores: stores}}
}

func newSavedBodyReply(number, epoch uint64) *wire.ForcedRecoveryReply {
	return newInventoryReply(&wire.StoreInventory{Number: number, SavedBodies: []*wire.BlockID{{Number: 9, Epoch: epoch}}})
}

var hostEvidences = map[string]hostEvidence{
	"at the tip":               {reply: newInventoryReply(&wire.StoreInventory{Number: 9}), hasTip: true},
	"with the tip's body":      {reply: newSavedBodyReply(8, 2), hasTip: true},
	"with an excluded body":    {reply: newSavedBodyReply(8, 1)},
	"with a body after a gap":  {reply: newSavedBodyReply(7, 2)},
	"behind":                   {reply: newInventoryReply(&wire.StoreInventory{Number: 8})},
	"with only the state":      {reply: newInventoryReply(&wire.StoreInventory{Number: 9, MissingHistoryNumber: 8, MissingHistoryHeight: 80})},
	"with another shard":       {reply: newInventoryReply(&wire.StoreInventory{Shard: 1, Number: 9})},
	"without a store":          {reply: newInventoryReply()},
	"opening":                  {reply: newInventoryReply(&wire.StoreInventory{IsOpening: true}), mayHaveBlocks: true},
	"unreadable":               {reply: newInventoryReply(&wire.StoreInventory{Error: "EIO"}), mayHaveBlocks: true},
	"of release 5":             {reply: new(wire.ForcedRecoveryReply), mayHaveBlocks: true},
	"silent in the last round": {mayHaveBlocks: true},
	"silent":                   {isSilent: true, mayHaveBlocks: true},
}

// locationEvidence is what the history location shows. Unless it is absent, the nodes have verified it up to height 20.
type locationEvidence struct {
	state                                       LocationState
	isAbsent, isUnknown, hasTip, contradictsLog bool
}

var errTestLocation = errors.New("the location has failed")

var locationEvidences = map[string]locationEvidence{
	"absent":                   {isAbsent: true},
	"at the tip":               {state: LocationState{FinalHeight: 90, UploadedHeight: 90}, hasTip: true},
	"behind":                   {state: LocationState{FinalHeight: 60, UploadedHeight: 60}},
	"ahead of the log":         {state: LocationState{FinalHeight: 91, UploadedHeight: 60}, contradictsLog: true},
	"with a successor":         {state: LocationState{UploadedHeight: 90, UploadedGeneration: 7, Successor: 7}, contradictsLog: true},
	"an old copy":              {state: LocationState{FinalHeight: 10, UploadedHeight: 10}, isUnknown: true},
	"failed":                   {state: LocationState{Err: errTestLocation}, isUnknown: true},
	"failed after the tip":     {state: LocationState{Err: errTestLocation, FinalHeight: 90, UploadedHeight: 90}, isUnknown: true, hasTip: true},
	"failed after more":        {state: LocationState{Err: errTestLocation, FinalHeight: 91}, isUnknown: true, contradictsLog: true},
	"failed after a successor": {state: LocationState{Err: errTestLocation, Successor: 7}, isUnknown: true, contradictsLog: true},
}

func TestDecisionActsOnlyOnKnownEvidenceOrConsent(t *testing.T) {
	for hostName, host := range hostEvidences {
		for locationName, location := range locationEvidences {
			for flags := range 16 {
				hasLeader, hasTips := flags&1 != 0, flags&2 != 0
				consent := Consent{WaivesLocationCheck: flags&4 != 0, DiscardsLostBlocks: flags&8 != 0}
				s := newShardSurvey(hasLeader)
				s.inventories["node-3"] = host.reply
				if host.isSilent {
					delete(s.replies, "node-3")
				}
				if !hasTips {
					s.replies["orderer-1"].Tail.Tips = nil
				}
				if !location.isAbsent {
					s.config.History = &wire.HistoryConfig{Location: "history", VerifiedHeight: 20}
				}
				name := fmt.Sprintf("a host %s, a location %s, hasLeader %v, hasTips %v, %+v", hostName, locationName, hasLeader, hasTips, consent)
				plan, err := s.Decide(location.state, consent)

				isTipKept, isDeferred := host.hasTip || location.hasTip, hasLeader && consent.DiscardsLostBlocks
				isSafe := hasTips && (isTipKept || consent.DiscardsLostBlocks && !host.mayHaveBlocks) &&
					(!location.isUnknown || consent.WaivesLocationCheck) && (hasLeader || !location.contradictsLog)
				expectsAction := !host.isSilent && (isSafe || isDeferred)
				if acts := err == nil && plan.WaitingFor == ""; acts != expectsAction {
					t.Errorf("%s: the result is %+v and %v, but expectsAction is %v", name, plan, err, expectsAction)
				} else if acts && !isDeferred && (plan.IsForced == hasLeader || (len(plan.ShardsWithoutTip) == 0) != isTipKept || (len(plan.Warnings) > 0) != location.isUnknown) {
					t.Errorf("%s: the plan is %+v", name, plan)
				}
			}
		}
	}
}

func TestCopiesAndTheLocationContinueEachOther(t *testing.T) {
	stateOnly := &wire.StoreInventory{Number: 100, MissingHistoryNumber: 90, MissingHistoryHeight: 270}
	saved := &wire.StoreInventory{SavedBodies: []*wire.BlockID{{Number: 100, Epoch: 3}, {Number: 99, Epoch: 2}}}
	logged := []*wire.LoggedBlock{{Number: 98, Height: 294, Epoch: 2}, {Number: 99, Height: 297, Epoch: 2}}
	for index, test := range []struct {
		store                                       *wire.StoreInventory
		otherNumber, uploadedHeight, expectedNumber uint64
	}{
		{stateOnly, 0, 0, 0}, {stateOnly, 89, 269, 89}, {stateOnly, 90, 0, 100}, {stateOnly, 0, 270, 100},
		{saved, 97, 293, 97}, {saved, 98, 0, 100}, {saved, 0, 294, 100},
	} {
		stores := []*wire.StoreInventory{test.store, {Number: test.otherNumber}}
		if actual := findHeldNumber(0, &wire.ShardTip{Number: 100, Height: 300, Epoch: 3}, logged, stores, test.uploadedHeight); actual != test.expectedNumber {
			t.Errorf("case %d: the copies end at block %d, expected %d", index, actual, test.expectedNumber)
		}
	}
}
