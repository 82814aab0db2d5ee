add_test(NAME mutations.replacements_apply
  COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/run_mutations.py --check)
