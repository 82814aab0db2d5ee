# An empty list of launch sites was ignored

**Found by** an independent test of authority.

**How it showed.** `subspace admin settings set --file` with `launch_sites = []` and `max_burn_ms = 5000` printed `done`, and both sites stayed in force.

**Cause.** `ChangeSettings` cannot distinguish an empty list from an absent one, and the command refused only a change that was empty as a whole.

**Fix.** The command refuses the empty list, and names `settings reset launch_sites`. The test is `test_empty_list_of_sites_is_not_ignored`.

Over HTTP an empty list was still ignored, as was an empty `good_allowances`. The route now adds each empty list of the JSON to `reset_names`
(`test_empty_list_over_http_empties_the_setting`). A refusal would have broken clients that send back the settings that they read, which state every empty list.
