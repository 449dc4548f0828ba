package replica

import (
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// CreateInventory tells a forced recovery which blocks the replica has.
func (r *Replica) CreateInventory() *wire.StoreInventory {
	switch {
	case r.storage.isInService():
		return r.storage.store.CreateInventory()
	case r.storage.damage != nil:
		return store.NewFailedInventory(r.env.Shard, r.storage.damage)
	}
	return &wire.StoreInventory{Shard: uint32(r.env.Shard), IsOpening: true}
}
