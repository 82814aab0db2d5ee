add_library(subspace_search_universe STATIC search_universe.cc)
target_include_directories(subspace_search_universe PUBLIC ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(subspace_search_universe PUBLIC subspace_model)

add_executable(subspace-requests main.cc)
add_executable(subspace-game-requests game_main.cc)
foreach(program IN ITEMS subspace-requests subspace-game-requests)
  target_link_libraries(${program} PRIVATE
    subspace_client subspace_deployment subspace_search_universe CLI11::CLI11)
endforeach()
