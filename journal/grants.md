# The leader grants what each gateway may have under way

Each gateway used to guess the leader's capacity from its own refusals. Package `internal/sequencer/grant` now decides for all, and its
comments give the rules.
