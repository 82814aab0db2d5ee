subspace_add_library(simulation subspace_checker subspace_test_harness)

add_executable(subspace-simulate main.cc)
target_link_libraries(subspace-simulate PRIVATE subspace_simulation CLI11::CLI11 absl::strings)

foreach(first_seed RANGE 1 40 5)
  math(EXPR last_seed "${first_seed} + 4")
  add_test(NAME simulation.seeds_${first_seed}_to_${last_seed}
    COMMAND subspace-simulate --seeds ${first_seed}..${last_seed})
endforeach()
add_test(NAME simulation.starved_seeds_1_to_10 COMMAND subspace-simulate --seeds 1..10 --starve)
add_test(NAME simulation.twenty_nodes COMMAND subspace-simulate --seed 1 --nodes 20)
