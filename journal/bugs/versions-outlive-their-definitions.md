# Versions below the cleanup floor outlived their definitions

**Found by** an independent reading of the history code; I reproduced it in unit tests.

**Symptom.** `ListVersions` returned versions whose definition cleanup had erased, so `relaunch` refused them.

**Causes.** Cleanup erased keyframes and definitions, but a live vessel's detail stayed until it expired. And once a checkpoint's cleanup budget had
ended, a vessel lost only its first chunk of keyframes, while the task for its definition had already run.

**Fix.** A vessel's record states the last sequence that cleanup erased, under a new flag, and readers skip the detail up to it. A definition's task stays in
the queue while its vessel has more than one chunk to erase.

**Cost.** A lookup and a seek for each definition that ends in the same checkpoint as its versions. During a backlog, a definition leaves later.

**Tried in vain.** Always postponing the definition by one checkpoint is simpler, but delays the usual cleanup too.

**Tests.** `RetentionTest.DetailDoesNotOutliveItsDefinition`, `RetentionTest.KeyframesDoNotOutliveTheirDefinitionWhileCleanupHasABacklog`.
