package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// Balance is the part of an account that totals need. It is several times smaller than an Account.
type Balance struct {
	// Net is a result of Account.GetNetBalance.
	Net  int64
	Held uint64
	Code uint16
}

// GetBalance returns that part of the account.
func (a *Account) GetBalance() Balance {
	return Balance{Net: a.GetNetBalance(), Held: a.Held, Code: a.Code}
}

// ReadBalances fills balances with those of the accounts from firstIndex, which have one asset.
func (s *State) ReadBalances(firstIndex uint64, balances []Balance) {
	array, offset := &s.accounts, firstIndex
	if firstIndex >= block.FirstSystemIndex {
		number, position := locateUpperIndex(firstIndex)
		array, offset = new(recordArray), position
		if number < len(s.upperArrays) {
			array = s.upperArrays[number]
		}
	}
	records := array.getAllRecords()[min(offset*accountBytes, uint64(len(array.records))):]
	storedCount := min(len(balances), len(records)/accountBytes)
	clear(balances[storedCount:])
	var short Account
	for position := range balances[:storedCount] {
		if words := readShortWords(records[position*accountBytes:]); words.IsMarker() {
			account := s.readAccount(array, offset+uint64(position))
			balances[position] = account.GetBalance()
		} else {
			short.Code = 0
			short.setShort(words[0], words[1])
			balances[position] = short.GetBalance()
		}
	}
}
