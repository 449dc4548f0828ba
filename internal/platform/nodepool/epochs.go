package nodepool

// ListEpochs returns the newest known epoch of each shard. It is empty until GetRoutes has succeeded.
func (p *Pool) ListEpochs() []uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	epochs := make([]uint64, len(p.shards))
	for shard, route := range p.shards {
		epochs[shard] = route.Epoch
	}
	return epochs
}
