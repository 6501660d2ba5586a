-- One posting changes the accounts first_account to last_account.
CREATE TABLE postings (first_account bigint NOT NULL, last_account bigint NOT NULL, amount bigint NOT NULL);
