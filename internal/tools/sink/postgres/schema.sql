CREATE TABLE pollard_events (
    height            bigint NOT NULL,
    position          integer NOT NULL,
    time              timestamptz NOT NULL,
    kind              text NOT NULL,
    status            text NOT NULL,
    reason            text,
    id                uuid,
    from_account      bigint,
    to_account        bigint,
    amount            numeric(20) NOT NULL,
    asset             text,
    credit_accounts   bigint[],
    credit_amounts    numeric(20)[],
    reference         text,
    reference_bytes   bytea,
    code              integer NOT NULL,
    external_id       text,
    hold_id           uuid,
    payment_id        uuid,
    expires_at        timestamptz,
    refunder          bigint,
    counterparty      bigint,
    escrow_account    bigint,
    linked            boolean NOT NULL,
    force             boolean NOT NULL,
    whole_hold        boolean NOT NULL,
    keep_open         boolean NOT NULL,
    up_to             boolean NOT NULL,
    caller            text,
    new_account       bigint,
    account_code      integer,
    cause             integer,
    limits            jsonb,
    loss_shard        integer,
    loss_first_height bigint,
    PRIMARY KEY (height, position)
);

-- The sink needs only the primary key, and does not recreate an index that is dropped.
CREATE INDEX ON pollard_events (id);
CREATE INDEX ON pollard_events (from_account, height);
CREATE INDEX ON pollard_events (to_account, height) WHERE to_account IS NOT NULL;
CREATE INDEX ON pollard_events USING gin (credit_accounts) WHERE credit_accounts IS NOT NULL;
CREATE INDEX ON pollard_events (escrow_account, height) WHERE escrow_account IS NOT NULL;
CREATE INDEX ON pollard_events (external_id) WHERE external_id IS NOT NULL;
CREATE INDEX ON pollard_events (hold_id) WHERE hold_id IS NOT NULL;
CREATE INDEX ON pollard_events (payment_id) WHERE payment_id IS NOT NULL;
CREATE INDEX ON pollard_events USING brin (time);

-- The rows that --accept-loss has taken from pollard_events.
CREATE TABLE pollard_removed_events (loss text NOT NULL, LIKE pollard_events);

CREATE TABLE pollard_checkpoint (
    is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    session     uuid,
    checkpoint  jsonb NOT NULL
);
INSERT INTO pollard_checkpoint (checkpoint) VALUES ('{}');
