# The dashboard stated untrue things

**Found by** an independent test of the dashboard in a browser.

| symptom | cause | fix |
|---|---|---|
| "healthy" before any wait was measured | No measurement counted as no wait over its limit. | The header says "measuring". |
| "over the last 30 s" of less | The label was fixed text. | It states the measured period. |
| "healthy" for 17 s while the node hung | Only the request's timeout changed the header. | After 6 s without a status it says so. |
| A dead node that was draining was not counted | Its state is "draining". | It counts as unreachable, and draining nodes have a badge. |
| "0 vessels" before the cleanup floor | A listing there lacks deleted versions. | The map and the Vessel panel name the floor. |
| A live vessel whose events were cleaned up looked unknown | An empty list of events was an error. | The panel uses the newest version. |
| A bad link kept the last map's count | The map was cleared only after the link was parsed. | It is cleared first. |

The Player panel refreshes on request only, as documented; that is no defect.

**Tests.** In `tests/python/test_dashboard.py`: `test_health_needs_a_measurement_and_a_recent_status`,
`test_cleaned_up_history_is_not_shown_as_absent` and `test_bad_link_clears_the_previous_map`.
