package wire

import "slices"

// ServesShard reports whether the prover is pinned to the shard or to none.
func (p *ProverConfig) ServesShard(shard uint32) bool {
	return len(p.GetShards()) == 0 || slices.Contains(p.GetShards(), shard)
}
