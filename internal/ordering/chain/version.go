package chain

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// firstVersion is the active version of a chain that records none.
const firstVersion = 3

// GetActiveVersion returns the cluster version whose formats and messages are in use under config.
func GetActiveVersion(config *wire.Config) uint32 {
	return max(config.GetActiveVersion(), firstVersion)
}

// IsVersionSupported reports whether this release can run under config. It only replays the entries of an earlier version.
func IsVersionSupported(config *wire.Config) bool { return GetActiveVersion(config) >= version.Min }

// BuildVersion4Activation returns the command that raises config, which is of an earlier version, to cluster version 4.
func BuildVersion4Activation(config *wire.Config) *wire.Command {
	next := proto.CloneOf(config)
	next.ActiveVersion = version.V4
	next.Version3RevokedTokenNames = slices.Clone(config.GetRevokedTokenNames()) // Their secrets were not recorded.
	return &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: next}}}
}

// GetBlockFormat returns the format of the blocks that leaders seal under config.
func GetBlockFormat(config *wire.Config) block.Format {
	return block.NewFormat(GetActiveVersion(config))
}

func checkActiveVersionKept(before, after *wire.Config) error {
	if GetActiveVersion(after) < GetActiveVersion(before) {
		return fmt.Errorf("active_version is %d, expected at least %d: data of that version may exist", GetActiveVersion(after), GetActiveVersion(before))
	}
	return nil
}

// unversionedTokenScopes lists the scopes of the releases before firstVersion, whose log entries have no leader version.
var unversionedTokenScopes = []string{"read", "transfer", "admin"}

// CheckRulesOfLeader refuses a command that is valid today, but not in the release whose leader appended it to the log.
// A log keeps refused commands, and every later replay must refuse them too.
func CheckRulesOfLeader(command *wire.Command, leaderVersion uint32) error {
	if leaderVersion >= firstVersion {
		return nil
	}
	for _, token := range command.GetConfigChange().GetConfig().GetTokens() {
		if unknown := subtractNames(token.GetScopes(), unversionedTokenScopes); len(unknown) > 0 {
			return fmt.Errorf("%w: token %q has the scopes %q, which the release of the ordering leader did not have", ErrInvalid, token.GetName(), unknown)
		}
	}
	return nil
}
