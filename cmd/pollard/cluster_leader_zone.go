package main

import (
	"fmt"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func newLeaderZoneCommand(flags *clientFlags) *cobra.Command {
	var shards []uint32
	command := newChangeCommand(flags, "set-leader-zone ZONE", `Prefer a zone for the shard leaders and the ordering leader, or with "" none`, 1,
		func(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
			zone := arguments[0]
			response, err := callAdmin(command, ledger, adminService.SetLeaderZone, &pollardv1.SetLeaderZoneRequest{Zone: zone, Shards: shards})
			switch missing := response.GetShardsWithoutReplica(); {
			case zone == "":
				return "The preference is removed. Run 'pollard cluster rebalance' to spread the shard leaders.", err
			case len(missing) > 0:
				return fmt.Sprintf("Leaders prefer zone %s. Shards %v have no replica there until you run 'pollard cluster rebalance'.", zone, missing), err
			}
			return fmt.Sprintf("Leaders prefer zone %s.", zone), err
		})
	command.Flags().Func("shards", "a `list` such as 0-15,20: only these shards' leaders, and not the ordering leader", func(text string) error {
		return parseRanges(text, "a shard", 0, block.MaxShardCount-1, func(first, last uint64) {
			for shard := first; shard <= last; shard++ {
				shards = append(shards, uint32(shard))
			}
		})
	})
	return command
}
