# Format 3: what it contains

Release 0.3.0 fixes bugs whose causes are in the ledger's rules, in plans and in messages. Blocks and saved answers of formats 1 and 2 keep their old rules, so each such fix applies from the first block of format 3. A network of format 2 reaches it by the rolling upgrade that [format-2.md](format-2.md) describes.

No fixtures of format 3 are stored yet, because it is not final.

| Change | Selected by |
|---|---|
