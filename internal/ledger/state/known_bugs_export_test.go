package state

// CopyHoldRecord overwrites the record in destinationSlot, and updates no index.
func (b *Builder) CopyHoldRecord(destinationSlot, sourceSlot uint64) {
	source := b.state.decodeHold(b.state.getHoldRecord(sourceSlot))
	b.state.storeHold(b.state.getHoldRecord(destinationSlot), source)
}
