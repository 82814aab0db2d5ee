# Checks a model, and that the check fails for each of the mutations that follow its name.
function(subspace_add_model name)
  set(command ${CMAKE_CURRENT_SOURCE_DIR}/check-model ${CMAKE_CURRENT_SOURCE_DIR}/${name}.pml)
  add_test(NAME models.${name} COMMAND ${command})
  foreach(mutation IN LISTS ARGN)
    add_test(NAME models.${name}.fails_with_${mutation} COMMAND ${command} ${mutation})
  endforeach()
endfunction()

subspace_add_model(restart_rule
  ASK_MAJORITY ASK_FINAL_MEMBERS IGNORE_VOTE_FLOOR VOTE_IN_LEARNED_TERM)
subspace_add_model(suspension
  COMMIT_BY_LATEST_CONFIGURATION REINSTATE_IN_ONE_STEP SKIP_BEFORE_COMMIT SKIP_WHILE_RETURNING
  TRUST_INTACT_DISK)
subspace_add_model(two_vessel_write
  APPLY_REPEATS DROP_PAIR_TIME IGNORE_HOST_INTENT IGNORE_INTENT_AFTER_QUERY IGNORE_SEND_TIME
  RESOLVE_PAST_INTENTS SHOW_AT_LOW_WATERMARK)
subspace_add_model(detach DETACH_DURING_INTENT ERASE_BY_STAMP FREE_EARLY KEEP_AFTER_DOCK)
subspace_add_model(lock_table
  DROP_QUEUED_QUERIES SHARE_ANY_MODE UNLOCK_AT_FIRST_RELEASE WAIT_IN_ANY_ORDER)
