package chain

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The limits of a configuration.
const (
	MaxOrderers = 9
	MaxNodes    = 1024
	MaxProvers  = 4096
	MaxTokens   = 4096
	// MaxReplicas limits a shard's replicas, and separately its learners.
	MaxReplicas = 9
	// MaxNameBytes limits the name of a process or a token.
	MaxNameBytes = 128
	// MaxConfigBytes limits the encoded configuration.
	MaxConfigBytes = 4 << 20
)

// TokenScopes lists the scopes that a token can have.
var TokenScopes = []string{"read", "transfer", "treasury", "account_control", "backup", "cluster", "token", "admin"}

type named interface{ GetName() string }

type zoned interface {
	named
	GetZone() string
}

// ValidateConfig checks that config is complete and that its layout is safe. The error states the cause.
func ValidateConfig(config *wire.Config, shardCount int) error {
	orderers, nodes, provers := listNames(config.GetOrderers()), listNames(config.GetNodes()), listNames(config.GetProvers())
	return cmp.Or(
		checkCount("orderers", len(orderers), 1, MaxOrderers),
		checkCount("nodes", len(nodes), 1, MaxNodes),
		checkCount("provers", len(provers), 0, MaxProvers),
		checkCount("tokens", len(config.GetTokens()), 0, MaxTokens),
		checkCount("bytes in the config", proto.Size(config), 0, MaxConfigBytes),
		checkNames("process", slices.Concat(orderers, nodes, provers)),
		validateOrderers(config.GetOrderers()),
		validatePlacements(config, shardCount),
		validateProvers(config, shardCount),
		validateTokens(config.GetTokens()),
		validateAssets(config.GetAssets()),
		validateLimitRules(config),
	)
}

// ValidateConfigChange checks that next is valid and is one safe step away from the view's configuration.
func (v *View) ValidateConfigChange(next *wire.Config) error {
	if err := ValidateConfig(next, len(v.Shards)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if before, after := listNames(v.Config.GetOrderers()), listNames(next.GetOrderers()); !slices.Equal(before, after) {
		return fmt.Errorf("%w: orderers change from %v to %v: a replacement must keep the name of the orderer that it replaces",
			ErrInvalid, before, after)
	}
	if err := cmp.Or(checkRevocationsKept(v.Config, next), checkEnrollmentChange(v.Config, next), checkGenerationsKept(v.Config, next), checkSealKept(v.Config, next), checkLossesKept(v.Config, next), checkAssetsKept(v.Config, next), checkLimitRulesChange(v.Config, next), v.checkHistoryChange(next), checkActiveVersionKept(v.Config, next)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := cmp.Or(v.checkShardRepairs(next), v.checkBlockLosses(next)); err != nil {
		return err
	}
	for shard, placement := range next.GetPlacements() {
		if _, isRepaired := v.getRepairedTips(next)[uint32(shard)]; isRepaired {
			continue
		}
		if err := checkPlacementStep(v.Config.GetPlacements()[shard], placement); err != nil {
			return fmt.Errorf("%w: shard %d: %w", ErrInvalid, shard, err)
		}
		if leader := v.Shards[shard].Leader; leader != "" && !slices.Contains(placement.GetReplicas(), leader) {
			return fmt.Errorf("%w: %s leads shard %d and stays a replica until another one takes over", ErrConflict, leader, shard)
		}
	}
	return nil
}

// HashNodeNames returns a hash of the names of config's nodes that are not lost, in their order.
func HashNodeNames(config *wire.Config) uint64 {
	var encoded []byte
	for _, node := range ListExpectedNodes(config) {
		encoded = codec.AppendString(encoded, node.GetName())
	}
	hash := sha256.Sum256(encoded)
	return binary.LittleEndian.Uint64(hash[:])
}

func checkPlacementStep(before, after *wire.Placement) error {
	added, removed := subtractNames(after.GetReplicas(), before.GetReplicas()), subtractNames(before.GetReplicas(), after.GetReplicas())
	switch {
	case len(added) > 1 || len(removed) > 1:
		return fmt.Errorf("one change adds replicas %v and removes %v, expected at most one of each", added, removed)
	case len(added) == 1 && !slices.Contains(before.GetLearners(), added[0]):
		return fmt.Errorf("%s must be a learner before it becomes a replica", added[0])
	case len(removed) >= ComputeMajority(len(before.GetReplicas())):
		return fmt.Errorf("%s may hold the only copy of a block: add its successor in an earlier change", removed[0])
	}
	return nil
}

func checkRevocationsKept(before, after *wire.Config) error {
	isRevoked := map[string]bool{}
	for _, prover := range before.GetProvers() {
		isRevoked[string(prover.GetPublicKey())] = prover.GetRevoked()
	}
	for _, prover := range after.GetProvers() {
		if isRevoked[string(prover.GetPublicKey())] && !prover.GetRevoked() {
			return fmt.Errorf("public_key of %s was revoked and cannot be used again", prover.GetName())
		}
	}
	return nil
}

func validateOrderers(orderers []*wire.OrdererConfig) error {
	zones, err := mapZones(orderers)
	if err != nil {
		return err
	}
	return checkZoneSpread("orderers", listNames(orderers), zones)
}

func validatePlacements(config *wire.Config, shardCount int) error {
	if count := len(config.GetPlacements()); count != shardCount {
		return fmt.Errorf("there are %d placements, expected one for each of %d shards", count, shardCount)
	}
	zones, err := mapZones(config.GetNodes())
	if err != nil {
		return err
	}
	for shard, placement := range config.GetPlacements() {
		if err := validatePlacement(placement, zones); err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return nil
}

func validatePlacement(placement *wire.Placement, zones map[string]string) error {
	hosts := slices.Concat(placement.GetReplicas(), placement.GetLearners(), ListOtherHistoryHolders(placement))
	for index, name := range hosts {
		if _, exists := zones[name]; !exists {
			return fmt.Errorf("node %q is not in the config", name)
		}
		if slices.Contains(hosts[:index], name) {
			return fmt.Errorf("%s hosts two of its copies", name)
		}
	}
	return cmp.Or(
		checkCount("replicas", len(placement.GetReplicas()), 1, MaxReplicas),
		checkCount("learners", len(placement.GetLearners()), 0, MaxReplicas),
		checkZoneSpread("replicas", placement.GetReplicas(), zones),
	)
}

func validateProvers(config *wire.Config, shardCount int) error {
	if config.GetProofIterations() == 0 {
		return errors.New("proof_iterations is 0, expected a positive number")
	}
	if limit := config.GetMaxBlocksPerProof(); limit > block.MaxRunBlocks {
		return fmt.Errorf("max_blocks_per_proof %d is above the limit of %d", limit, block.MaxRunBlocks)
	}
	owners := map[string]string{}
	for _, prover := range config.GetProvers() {
		key := string(prover.GetPublicKey())
		if len(key) != ed25519.PublicKeySize {
			return fmt.Errorf("public_key of %s has %d bytes, expected %d", prover.GetName(), len(key), ed25519.PublicKeySize)
		}
		if owner, exists := owners[key]; exists {
			return fmt.Errorf("%s and %s have the same public_key", owner, prover.GetName())
		}
		owners[key] = prover.GetName()
		for _, shard := range prover.GetShards() {
			if int(shard) >= shardCount {
				return fmt.Errorf("%s is pinned to shard %d, but the chain has %d shards", prover.GetName(), shard, shardCount)
			}
		}
	}
	return nil
}

func validateTokens(tokens []*wire.TokenConfig) error {
	for _, token := range tokens {
		if size := len(token.GetHash()); size != sha256.Size {
			return fmt.Errorf("hash of token %q has %d bytes, expected %d", token.GetName(), size, sha256.Size)
		}
		if scopes := token.GetScopes(); len(scopes) == 0 || len(subtractNames(scopes, TokenScopes)) > 0 {
			return fmt.Errorf("scopes of token %q are %q, expected one or more of %q", token.GetName(), scopes, TokenScopes)
		}
	}
	return checkNames("token", listNames(tokens))
}

// mapZones returns each member's zone by name. Either all members have a zone or none has.
func mapZones[T zoned](members []T) (map[string]string, error) {
	zones := make(map[string]string, len(members))
	for _, member := range members {
		if (member.GetZone() == "") != (members[0].GetZone() == "") {
			return nil, fmt.Errorf("%s has zone %q and %s has zone %q: give a zone to all or to none",
				members[0].GetName(), members[0].GetZone(), member.GetName(), member.GetZone())
		}
		zones[member.GetName()] = member.GetZone()
	}
	return zones, nil
}

func checkZoneSpread(kind string, names []string, zones map[string]string) error {
	membersByZone := map[string][]string{}
	for _, name := range names {
		zone := zones[name]
		membersByZone[zone] = append(membersByZone[zone], name)
		if zone != "" && len(membersByZone[zone]) >= ComputeMajority(len(names)) {
			return fmt.Errorf("zone %q holds %v, a majority of the %d %s, so its loss would stop them",
				zone, membersByZone[zone], len(names), kind)
		}
	}
	return nil
}

func checkCount(kind string, count, minimum, maximum int) error {
	if count < minimum || count > maximum {
		return fmt.Errorf("there are %d %s, expected %d to %d", count, kind, minimum, maximum)
	}
	return nil
}

func checkNames(kind string, names []string) error {
	isUsed := make(map[string]bool, len(names))
	for _, name := range names {
		if name == "" || len(name) > MaxNameBytes {
			return fmt.Errorf("%s name %q has %d bytes, expected 1 to %d", kind, name, len(name), MaxNameBytes)
		}
		if isUsed[name] {
			return fmt.Errorf("%s name %q is used twice", kind, name)
		}
		isUsed[name] = true
	}
	return nil
}

func listNames[T named](members []T) []string {
	names := make([]string, len(members))
	for index, member := range members {
		names[index] = member.GetName()
	}
	return names
}

func subtractNames(names, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}
