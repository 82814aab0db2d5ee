cmake_minimum_required(VERSION 3.25)
project(first_flight CXX)

find_package(subspace 0.4 REQUIRED)
add_executable(first_flight first_flight.cc)
target_link_libraries(first_flight PRIVATE subspace::client)
