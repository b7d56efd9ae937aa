-- One Tarantool server with the registration rules. Usage: tarantool registration.lua PORT [PRIMARY_PORT]
--
-- Spaces hold the catalog and the students, so a request logs one row. Counters and rosters are a
-- Lua index over these spaces, which is rebuilt after a start or a rollback.

-- luacheck: read globals box
-- luacheck: globals execute_requests ignore_requests count_replicas

local ffi = require 'ffi'
local fiber = require 'fiber'

-- Collect garbage continuously, because a separate collection phase causes a backlog.
collectgarbage('setpause', 100)
collectgarbage('setstepmul', 100)

local port, primary_port = arg[1], arg[2]
box.cfg {
  listen = '127.0.0.1:' .. port,
  replication = primary_port and '127.0.0.1:' .. primary_port,
  read_only = primary_port ~= nil,
  wal_mode = 'fsync',
  memtx_memory = 4 * 2 ^ 30,
  wal_max_size = 16 * 2 ^ 30,
  checkpoint_interval = 0,
  readahead = 2 ^ 20,
  net_msg_max = 16384,
}
if not primary_port then
  box.once('schema', function()
    for _, name in ipairs {'departments', 'courses', 'sections', 'students', 'barrier'} do
      box.schema.space.create(name):create_index('id', {type = 'hash', parts = {1, 'string'}})
    end
    for _, name in ipairs {'execute_requests', 'ignore_requests', 'count_replicas'} do
      box.schema.func.create(name, {setuid = true})
      box.schema.user.grant('guest', 'execute', 'function', name)
    end
    box.schema.user.grant('guest', 'replication')
  end)
end

-- A student's tuple is [id, struct student]. The C API reads and writes it without allocating Lua objects.
-- A positive link is the number of a section, and a negative link is the number of a department.
ffi.cdef [[
  struct student { int32_t number, max_credits, version, link_count, links[65536]; };
  int box_replace(uint32_t space_id, const char *tuple, const char *tuple_end, box_tuple_t **result);
]]
local STUDENT_HEADER_SIZE, LINK_SIZE, STRING_HEADER_SIZE = 16, 4, 5
local student = ffi.new 'struct student' -- The student of the current request.
local buffer, found_tuple = ffi.new('char[?]', 2 ^ 20), ffi.new 'box_tuple_t *[1]'

-- Writes a MessagePack string at offset in buffer, and returns the offset after it.
local function encode_string(offset, bytes, size)
  buffer[offset] = 0xdb
  ffi.cast('int32_t *', buffer + offset + 1)[0] = bit.bswap(size)
  ffi.copy(buffer + offset + STRING_HEADER_SIZE, bytes, size)
  return offset + STRING_HEADER_SIZE + size
end

local function load_student(id)
  buffer[0] = 0x91
  local key_end = buffer + encode_string(1, id, #id)
  if ffi.C.box_index_get(box.space.students.id, 0, buffer, key_end, found_tuple) ~= 0 then box.error() end
  if found_tuple[0] == nil then return false end
  local stored = ffi.cast('struct student *', ffi.C.box_tuple_field(found_tuple[0], 1) + STRING_HEADER_SIZE)
  ffi.copy(student, stored, STUDENT_HEADER_SIZE + LINK_SIZE * stored.link_count)
  return true
end

local function save_student(id, version)
  student.version = version
  buffer[0] = 0x92
  local size = encode_string(encode_string(1, id, #id), student, STUDENT_HEADER_SIZE + LINK_SIZE * student.link_count)
  if ffi.C.box_replace(box.space.students.id, buffer, buffer + size, nil) ~= 0 then box.error() end
  return version
end

local function find_link(number)
  for index = 0, student.link_count - 1 do
    if student.links[index] == number then return index end
  end
end

local function add_link(number)
  student.links[student.link_count] = number
  student.link_count = student.link_count + 1
end

local function remove_link(index)
  student.link_count = student.link_count - 1
  student.links[index] = student.links[student.link_count]
end

-- The index. linked_entities maps a link to its section or department.
local departments, courses, sections, linked_entities, student_ids
local is_index_valid = false

local function add_to_counters(section, change)
  local course = section.course
  section.enrolled = section.enrolled + change
  course.enrolled = course.enrolled + change
  course.department.quota_used = course.department.quota_used + change
end

local function add_to_roster(section)
  add_to_counters(section, 1)
  section.roster[section.enrolled] = student.number
end

local function remove_from_roster(section)
  local roster, index, number = section.roster, section.enrolled, student.number
  while roster[index] ~= number do index = index - 1 end
  roster[index] = roster[section.enrolled]
  roster[section.enrolled] = nil
  add_to_counters(section, -1)
end

local function index_department(id, number, quota)
  departments[id] = {id = id, number = number, quota = quota, quota_used = 0, courses = {}}
  linked_entities[number] = departments[id]
end

local function index_course(id, department_id, credits, capacity)
  courses[id] = {department = departments[department_id], credits = credits, capacity = capacity,
                 enrolled = 0, sections = {}}
  table.insert(departments[department_id].courses, courses[id])
end

local function index_section(id, number, course_id, capacity, days, start_minute, end_minute)
  sections[id] = {id = id, number = number, course = courses[course_id], capacity = capacity, days = days,
                  start_minute = start_minute, end_minute = end_minute, enrolled = 0, roster = {}}
  linked_entities[number] = sections[id]
  table.insert(courses[course_id].sections, sections[id])
end

local function index_student(id)
  student_ids[student.number] = id
  for index = 0, student.link_count - 1 do
    if student.links[index] > 0 then add_to_roster(linked_entities[student.links[index]]) end
  end
end

local function rebuild_index()
  departments, courses, sections, linked_entities, student_ids = {}, {}, {}, {}, {}
  for _, tuple in box.space.departments:pairs() do index_department(tuple:unpack()) end
  for _, tuple in box.space.courses:pairs() do index_course(tuple:unpack()) end
  for _, tuple in box.space.sections:pairs() do index_section(tuple:unpack()) end
  for _, tuple in box.space.students:pairs() do
    load_student(tuple[1])
    index_student(tuple[1])
  end
  is_index_valid = true
end

local function invalidate_index()
  is_index_valid = false
end

-- The student's links exclude source, and the counters still include it.
local function find_rejection(source, target)
  local course = target.course
  local department = course.department
  local credits, is_member, has_course, has_conflict = course.credits, false, false, false
  for index = 0, student.link_count - 1 do
    local link = student.links[index]
    if link > 0 then
      local other = linked_entities[link]
      credits = credits + other.course.credits
      if other.course == course then has_course = true end
      if bit.band(other.days, target.days) ~= 0 and other.start_minute < target.end_minute
        and target.start_minute < other.end_minute then has_conflict = true end
    elseif link == department.number then
      is_member = true
    end
  end
  if not is_member then return 'NOT_A_MEMBER' end
  if has_course then return 'ALREADY_ENROLLED' end
  if has_conflict then return 'TIME_CONFLICT' end
  if credits > student.max_credits then return 'CREDIT_LIMIT' end
  if target.enrolled >= target.capacity and source ~= target then return 'SECTION_FULL' end
  if course.enrolled >= course.capacity and not (source and source.course == course) then return 'COURSE_FULL' end
  if department.quota_used >= department.quota and not (source and source.course.department == department) then
    return 'QUOTA_EXHAUSTED'
  end
end

local function change_enrollment(student_id, source_id, target_id)
  local source, target = source_id and sections[source_id], target_id and sections[target_id]
  if not load_student(student_id) or source_id and not source or target_id and not target then return 'NOT_FOUND' end
  if source then
    local index = find_link(source.number)
    if not index then return 'NOT_ENROLLED' end
    remove_link(index)
  end
  if target then
    local reason = find_rejection(source, target)
    if reason then return reason end
    add_link(target.number)
    add_to_roster(target)
  end
  if source then remove_from_roster(source) end
  return save_student(student_id, student.version + 1)
end

local operations = {}
local function define_operation(name, argument_count, execute)
  operations[name] = {argument_count = argument_count, execute = execute}
end

define_operation('enroll', 2, function(student_id, id) return change_enrollment(student_id, nil, id) end)
define_operation('drop', 2, function(student_id, id) return change_enrollment(student_id, id, nil) end)
define_operation('swap', 3, change_enrollment)

define_operation('join_department', 2, function(student_id, id)
  if not load_student(student_id) or not departments[id] then return 'NOT_FOUND' end
  if find_link(departments[id].number) then return 'ALREADY_A_MEMBER' end
  add_link(departments[id].number)
  return save_student(student_id, student.version + 1)
end)

define_operation('leave_department', 2, function(student_id, id)
  if not load_student(student_id) or not departments[id] then return 'NOT_FOUND' end
  local link_index, department_count = find_link(departments[id].number), 0
  if not link_index then return 'NOT_A_MEMBER' end
  for index = 0, student.link_count - 1 do
    if student.links[index] < 0 then
      department_count = department_count + 1
    elseif linked_entities[student.links[index]].course.department == departments[id] then
      return 'STILL_ENROLLED'
    end
  end
  if department_count == 1 then return 'LAST_DEPARTMENT' end
  remove_link(link_index)
  return save_student(student_id, student.version + 1)
end)

define_operation('set_capacity', 2, function(id, capacity)
  local section = sections[id]
  if not section then return 'NOT_FOUND' end
  if tonumber(capacity) < section.enrolled then return 'BELOW_ENROLLMENT' end
  section.capacity = tonumber(capacity)
  box.space.sections:update(id, {{'=', 4, section.capacity}})
  return 0
end)

define_operation('get_schedule', 1, function(id)
  if not load_student(id) then return 'NOT_FOUND' end
  local section_ids, department_ids = {}, {}
  for index = 0, student.link_count - 1 do
    table.insert(student.links[index] > 0 and section_ids or department_ids, linked_entities[student.links[index]].id)
  end
  return {student.version, section_ids, department_ids}
end)

define_operation('get_seats', 1, function(id)
  return sections[id] and {sections[id].enrolled, sections[id].capacity} or 'NOT_FOUND'
end)

define_operation('get_roster', 1, function(id)
  if not sections[id] then return 'NOT_FOUND' end
  local ids = {}
  for index, number in ipairs(sections[id].roster) do ids[index] = student_ids[number] end
  return ids
end)

define_operation('get_course', 1, function(id) return courses[id] and {courses[id].enrolled} or 'NOT_FOUND' end)

define_operation('audit_department', 1, function(id)
  if not departments[id] then return 'NOT_FOUND' end
  local course_total, section_total = 0, 0
  for _, course in ipairs(departments[id].courses) do
    course_total = course_total + course.enrolled
    for _, section in ipairs(course.sections) do section_total = section_total + #section.roster end
  end
  return {departments[id].quota_used, course_total, section_total}
end)

define_operation('add_department', 2, function(id, quota)
  index_department(box.space.departments:insert {id, -box.space.departments:len() - 1, tonumber(quota)}:unpack())
  return 0
end)

define_operation('add_course', 4, function(id, department_id, credits, capacity)
  index_course(box.space.courses:insert {id, department_id, tonumber(credits), tonumber(capacity)}:unpack())
  return 0
end)

define_operation('add_section', 6, function(id, course_id, capacity, days, start_minute, end_minute)
  index_section(box.space.sections:insert {id, box.space.sections:len() + 1, course_id, tonumber(capacity),
                                           tonumber(days), tonumber(start_minute), tonumber(end_minute)}:unpack())
  return 0
end)

define_operation('add_student', 4, function(id, max_credits, department_ids, section_ids)
  student.number, student.max_credits, student.link_count = #student_ids + 1, tonumber(max_credits), 0
  for department_id in department_ids:gmatch '%S+' do add_link(departments[department_id].number) end
  for section_id in section_ids:gmatch '%S+' do add_link(sections[section_id].number) end
  index_student(id)
  return save_student(id, 0)
end)

local function apply_requests(words)
  box.on_rollback(invalidate_index)
  if not is_index_valid then rebuild_index() end
  local replies, position, has_write = {}, 1, false
  while words[position] do
    local operation = operations[words[position]]
    local reply = operation.execute(words[position + 1], words[position + 2], words[position + 3],
                                    words[position + 4], words[position + 5], words[position + 6])
    has_write = has_write or type(reply) == 'number'
    replies[#replies + 1] = reply
    position = position + 1 + operation.argument_count
  end
  -- Reads see writes that are not durable yet. The log is ordered, so a write makes the reply wait for them.
  if not has_write then box.space.barrier:replace {'barrier'} end
  return replies
end

-- This replaces synchronous spaces, whose concurrent commits fail under load in Tarantool 2.6.0.
-- A replica reports a log position after it has synced it.
local replicated_lsn, replication_progress = 0, fiber.cond()
local function poll_replicas()
  while true do
    local previous_lsn = replicated_lsn
    for _, server in pairs(box.info.replication) do
      local vclock = server.downstream and server.downstream.vclock
      replicated_lsn = math.max(replicated_lsn, vclock and vclock[box.info.id] or 0)
    end
    if replicated_lsn > previous_lsn then replication_progress:broadcast() end
    fiber.sleep(0.0001)
  end
end
if not primary_port then fiber.create(poll_replicas) end

-- Executes a flat list of operation names and their arguments as one transaction.
function execute_requests(words)
  local replies = box.atomic(apply_requests, words)
  local lsn = box.info.lsn
  while replicated_lsn < lsn do
    assert(replication_progress:wait(5), 'no replica has synced a write for 5 s')
  end
  return replies
end

-- The target of the load generator's dry run. It answers like execute_requests, and reads no data.
function ignore_requests(words)
  local replies, position = {}, 1
  while words[position] do
    replies[#replies + 1] = 0
    position = position + 1 + operations[words[position]].argument_count
  end
  return replies
end

function count_replicas()
  local count = 0
  for _, server in pairs(box.info.replication) do
    if server.downstream and server.downstream.status == 'follow' then count = count + 1 end
  end
  return {count}
end
