package wallet

// Variant replaces one rule with a wrong one. Each must have a counterexample, which shows that the rule is needed and that
// the scenario and the invariant are strong enough to find its absence.
type Variant string

// Correct is the variant that the ledger must implement.
const Correct Variant = ""

// These are the rules of the first design, or its literal reading.
const (
	statusFromDecisionRecord Variant = "the first member's record gives every member's status"
	returnIgnoresPeriod      Variant = "a returned escrow is subtracted from the present counters"
	releaseByPeriod          Variant = "a hold identifies a counter by its period"
	counterHasPeriodNumber   Variant = "a counter restarts when the number of the period differs"
	divertAfterGroup         Variant = "diversions follow the whole linked group"
	everyLegIsReturnable     Variant = "any diverted leg can be returned"
	systemAccountsCanPay     Variant = "system accounts are ordinary treasury accounts"
	availableByHeightTime    Variant = "available uses the ordering time of the read's height"
	availableFromSums        Variant = "available limits the sum of the incoming credits"
)

// These are planted mistakes.
const (
	noAssetCheck          Variant = "a payee may have another asset"
	restoreOneShard       Variant = "a restore leaves the other shards as they are"
	payWithoutEveryEscrow Variant = "a group runs with the escrows that have arrived"
	escrowIgnoresHash     Variant = "an escrow matches any group with its key"
	escrowIsRefundable    Variant = "a remote member's record counts as a payment"
	noDeadline            Variant = "an escrow waits for its group for ever"
	holdKeepsCount        Variant = "a hold releases nothing"
	codeClearsCounters    Variant = "a change of code clears the counters"
	releaseIgnoresLimits  Variant = "a release passes the payee's limits"
	diversionIsRefundable Variant = "diverted money is refundable"
	returnIgnoresMaximum  Variant = "a returned escrow passes the maximum balance"
)
