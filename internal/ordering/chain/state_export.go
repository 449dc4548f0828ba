package chain

// PrepareReplay turns a copy of an orderer's state into one that ReplayBlock can continue and a history location may hold. It
// removes the tokens, and what only commands other than blocks change.
func (s *State) PrepareReplay() {
	s.Config, s.Clock = RemoveTokens(s.Config), nil
	for shard := range s.Shards {
		status := &s.Shards[shard]
		status.Epoch, status.Leader, status.Incarnation, status.Adopted = 0, "", 0, nil
	}
}
