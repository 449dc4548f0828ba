package main

import (
	"fmt"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

func init() {
	parent := &cobra.Command{Use: "cluster", Short: "Add, drain, remove and replace processes, and change the proof rules, under load"}
	flags := addClientFlags(parent)
	revoke := newChangeCommand(flags, "revoke-prover NAME", "Make the orderers refuse a prover's key, permanently", 1, revokeProver)
	revoke.Flags().Bool("force", false, "revoke the key even if a shard is left without a prover")
	parent.AddCommand(
		addProcessConfigFlag(newChangeCommand(flags, "add --config DIRECTORY", "Add a prover, or add a node and move replicas to it", 0, addProcess)),
		addProcessConfigFlag(newChangeCommand(flags, "replace NAME --config DIRECTORY", "Replace a process, live or dead, with another", 1, replaceProcess)),
		newChangeCommand(flags, "remove NODE", "Move a node's replicas to the other nodes and remove it, live or dead", 1, removeNode),
		newChangeCommand(flags, "drain NODE", "Make a node hand over the shards that it leads", 1, drainNode),
		newChangeCommand(flags, "undrain NODE", "Let a node lead shards again", 1, undrainNode),
		newChangeCommand(flags, "rebalance", "Spread replicas and leaders over the nodes that are not draining", 0, rebalanceNodes),
		newChangeCommand(flags, "set-dead-node-timeout DURATION", "Set the silence after which a node's replicas move by themselves; 0 for never", 1, setDeadNodeTimeout),
		newChangeCommand(flags, "set-proof-time DURATION", "Change the time that each proof must take", 1, setProofTime),
		newFinishUpgradeCommand(flags),
		revoke,
		newLeaderZoneCommand(flags),
		newSetHistoryCommand(flags),
		newSealCommand(flags),
		newRecoverCommand(flags),
		newChangeCommand(flags, "reopen-shard N", "Let a shard accept payments again after the loss of blocks", 1, reopenShard),
		newSetUTCOffsetCommand(flags),
	)
	rootCommand.AddCommand(parent)
}

func addProcessConfigFlag(command *cobra.Command) *cobra.Command {
	command.Flags().String("config", "", "the new process's config `directory`, from 'pollard issue'")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

func revokeProver(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
	force, err := command.Flags().GetBool("force")
	if err == nil {
		_, err = callAdmin(command, ledger, adminService.RevokeProver, &pollardv1.RevokeProverRequest{Prover: arguments[0], Force: force})
	}
	return fmt.Sprintf("The key of %s is revoked.", arguments[0]), err
}

func setProofTime(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
	proofTime, ok := syntax.ParseDuration(arguments[0])
	if !ok || proofTime < 0 {
		return "", fmt.Errorf("proof time %q is not a duration such as 200ms or 1.5s", arguments[0])
	}
	_, err := callAdmin(command, ledger, adminService.SetProofTime, &pollardv1.SetProofTimeRequest{ProofTimeMicros: uint64(proofTime.Microseconds())})
	return fmt.Sprintf("The proof time is %s.", proofTime), err
}
