-- The changes of one account's balance. Unlike a condition on a view, the argument reaches the index of credit_accounts.
-- The body is quoted, since BEGIN ATOMIC would follow a renamed table, and keep pg_restore from dropping it. The sink inserts the schema.
CREATE OR REPLACE FUNCTION %[1]s.pollard_entries(account bigint)
RETURNS TABLE (height bigint, "position" integer, "time" timestamptz, kind text, id uuid, counterparty bigint, amount numeric, reference text, external_id text)
LANGUAGE sql STABLE AS $pollard$
    SELECT e.height, e.position, e.time, e.kind, e.id, entry.counterparty, entry.amount, e.reference, e.external_id
    FROM %[1]s.pollard_events e,
        unnest(coalesce(e.credit_accounts, ARRAY[e.to_account]), coalesce(e.credit_amounts, ARRAY[e.amount])) AS credit(payee, amount),
        LATERAL (VALUES (coalesce(e.escrow_account, e.from_account), credit.payee, -credit.amount),
                        (credit.payee, e.from_account, credit.amount)) AS entry(owner, counterparty, amount)
    WHERE (e.from_account = account OR e.to_account = account OR e.credit_accounts @> ARRAY[account] OR e.escrow_account = account)
        AND entry.owner = account AND entry.amount <> 0 AND e.status = 'final'
        AND e.kind IN ('transfer', 'split', 'capture', 'refund', 'overflow', 'release_overflow', 'return_overflow', 'escrow', 'return_escrow');
$pollard$;
