package leader

// Split returns one read for each operation, to be handled in place of r.
func (r *Read) Split() []*Read {
	reads := make([]*Read, len(r.Operations))
	for index := range reads {
		reads[index] = &Read{Caller: r.Caller, Number: r.Number, HasLostBlocks: r.HasLostBlocks, Operations: r.Operations[index : index+1], requests: r.requests[index : index+1]}
	}
	return reads
}
