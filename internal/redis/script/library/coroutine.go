package library

import "github.com/spotkv/spotkv/internal/redis/script/lua"

func coroutineFunctions() Functions {
	return Functions{
		"create":  func(c lua.Call) int { return c.Push(newCoroutine(c)) },
		"running": func(c lua.Call) int { return c.Push(c.Running()) },
		"status":  func(c lua.Call) int { return c.Push(c.Share(coroutine(c).Status().String())) },
		"yield":   lua.Yield,
		"wrap":    wrapCoroutine,
		"resume": func(c lua.Call) int {
			c.Push(lua.Nil)
			n, ok := c.Resume(coroutine(c), c.From(2))
			*c.Pushed(1) = lua.Bool(ok)
			return 1 + n
		},
	}
}

func coroutine(c lua.Call) *lua.Thread {
	c.Check(c.Arg(1).Thread() != nil, 1, "coroutine expected")
	return c.Arg(1).Thread()
}

func newCoroutine(c lua.Call) lua.Value {
	body := c.Arg(1).Function()
	c.Check(body != nil && !body.IsNative(), 1, "Lua function expected")
	return c.NewThread(c.Arg(1))
}

func wrapCoroutine(c lua.Call) int {
	th := newCoroutine(c).Thread()
	return c.Push(c.NewFunction(func(c lua.Call) int {
		n, ok := c.Resume(th, c.From(1))
		if !ok {
			if message, isText := c.ToText(*c.Pushed(1)); isText {
				c.Raise(withPosition(c, 1, message))
			}
			c.Raise(*c.Pushed(1))
		}
		return n
	}))
}
